package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.node.runtime.ForkReport;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the nodes whose signatures on two finalizations prove a breach of the signing rules. */
final class ForkAnalysis {
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;
  private static final String NOT_ATTRIBUTABLE =
      "Their views differ, and an honest node may sign both, so they name nobody. The proof also needs the nullification that skipped the lower view.";

  record Finding(String explanation, List<NodeInfo> offenders, Optional<EvidenceProof> proof) {
    Finding(String explanation) {
      this(explanation, List.of(), Optional.empty());
    }
  }

  private ForkAnalysis() {}

  static List<EpochTransition> selectTransitions(List<EpochTransition> transitions, long epoch) {
    checkArgument(
        epoch >= 0 && transitions.size() >= epoch,
        "the finalization is of epoch %s; give --transitions with the transitions that lead to it",
        epoch);
    return transitions.subList(0, (int) epoch);
  }

  static Finding analyzeReport(
      Genesis genesis, ForkReport report, List<EpochTransition> givenTransitions) {
    Certificate first = verifyFinalization(genesis, report.first(), givenTransitions);
    Certificate second = verifyFinalization(genesis, report.second(), givenTransitions);
    long epoch = report.first().epoch();
    return epoch == report.second().epoch() && first.statement().conflictsWith(second.statement())
        ? nameOffenders(genesis, epoch, first, second, selectTransitions(givenTransitions, epoch))
        : new Finding("Both finalizations are authentic. " + NOT_ATTRIBUTABLE);
  }

  private static Certificate verifyFinalization(
      Genesis genesis, ForkReport.Finalization finalization, List<EpochTransition> transitions) {
    Epoch epoch =
        new ReceiptVerifier(SCHEME, genesis)
            .verifyTransitions(selectTransitions(transitions, finalization.epoch()));
    Snapshot snapshot = epoch.snapshot();
    finalization
        .signerIds()
        .forEach(
            nodeId ->
                check(
                    snapshot.indexOf(nodeId) >= 0,
                    "epoch %s has no node %s",
                    epoch.number(),
                    nodeId));
    Certificate certificate =
        new Certificate(
            new Statement(VoteKind.FINALIZE, finalization.view(), finalization.blockHash()),
            NodeSet.of(
                snapshot.nodeCount(),
                finalization.signerIds().stream().mapToInt(snapshot::indexOf)),
            finalization.signature());
    check(
        certificate.verify(SCHEME, epoch),
        "view %s lacks a valid signature of a commit quorum",
        finalization.view());
    return certificate;
  }

  /** Compares the two chains in each epoch, since they can part at an epoch boundary. */
  static Finding analyzeChains(Genesis genesis, EpochChain first, EpochChain second) {
    List<Head> firstHeads = verifyChain(genesis, first);
    List<Head> secondHeads = verifyChain(genesis, second);
    boolean hasConflict = false;
    for (int epoch = 0; epoch < Math.min(firstHeads.size(), secondHeads.size()); epoch++) {
      Head one = firstHeads.get(epoch);
      Head other = secondHeads.get(epoch);
      if (!one.header().snapshotHash().equals(other.header().snapshotHash())) {
        break;
      }
      if (one.toCertificate().statement().conflictsWith(other.toCertificate().statement())) {
        return nameOffenders(
            genesis,
            epoch,
            one.toCertificate(),
            other.toCertificate(),
            first.transitions().subList(0, epoch));
      }
      hasConflict |= one.header().excludes(other.header());
    }
    return new Finding(
        hasConflict
            ? "The finalizations conflict. " + NOT_ATTRIBUTABLE
            : "The heads show no conflict by themselves. A consistency proof decides whether one ledger extends the other.");
  }

  /** Returns one head per epoch: the closing heads, and then the chain's own. */
  private static List<Head> verifyChain(Genesis genesis, EpochChain chain) {
    new ReceiptVerifier(SCHEME, genesis).verifyHead(chain.head(), chain.transitions());
    return Stream.concat(
            chain.transitions().stream().map(EpochTransition::closingHead), Stream.of(chain.head()))
        .toList();
  }

  private static Finding nameOffenders(
      Genesis genesis,
      long epoch,
      Certificate first,
      Certificate second,
      List<EpochTransition> transitions) {
    Evidence evidence =
        Evidence.create(
            epoch,
            SignedClaim.OfVote.fromCertificate(first),
            SignedClaim.OfVote.fromCertificate(second));
    return new Finding(
        "These nodes finalized two different blocks in view "
            + first.view()
            + " of epoch "
            + epoch
            + ".",
        new ReceiptVerifier(SCHEME, genesis).verifyEvidence(evidence, transitions),
        Optional.of(new EvidenceProof(evidence, transitions)));
  }
}
