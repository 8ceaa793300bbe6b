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
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.node.runtime.ForkReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes whose signatures on two finalizations prove a breach of the signing rules.
 *
 * @param nullification one that may have skipped the view of either
 */
record ForkAnalysis(Genesis genesis, ForkReport.@Nullable Nullification nullification) {
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;
  private static final String NOT_ATTRIBUTABLE =
      "Their views differ, and an honest node may sign both, so they name nobody. Pass --nullification with the answer of /v1/epochs/%d/nullifications/%d from a node of the branch that skipped that view.";

  record Finding(String explanation, List<NodeInfo> offenders, Optional<EvidenceProof> proof) {
    Finding(String explanation) {
      this(explanation, List.of(), Optional.empty());
    }
  }

  static List<EpochTransition> selectTransitions(List<EpochTransition> transitions, long epoch) {
    checkArgument(
        epoch >= 0 && transitions.size() >= epoch,
        "the finalization is of epoch %s; give --transitions with the transitions that lead to it",
        epoch);
    return transitions.subList(0, (int) epoch);
  }

  Finding analyzeReport(ForkReport report, List<EpochTransition> givenTransitions) {
    Certificate first = verifyFinalization(report.first(), givenTransitions);
    Certificate second = verifyFinalization(report.second(), givenTransitions);
    long epoch = report.first().epoch();
    Optional<Finding> finding =
        (epoch == report.second().epoch()
                ? compareFinalizations(epoch, first, second, givenTransitions)
                : Optional.<Finding>empty())
            .or(
                () ->
                    Optional.ofNullable(report.evidence())
                        .map(evidence -> nameOffenders(evidence, givenTransitions)));
    ForkReport.Finalization lower =
        new EpochView(epoch, first.view())
                .isBefore(new EpochView(report.second().epoch(), second.view()))
            ? report.first()
            : report.second();
    return finding.orElseGet(
        () ->
            new Finding(
                "Both finalizations are authentic. "
                    + NOT_ATTRIBUTABLE.formatted(lower.epoch(), lower.view())));
  }

  private Certificate verifyFinalization(
      ForkReport.Finalization finalization, List<EpochTransition> transitions) {
    return verifyCertificate(
        finalization.epoch(),
        new Statement(VoteKind.FINALIZE, finalization.view(), finalization.blockHash()),
        finalization.signerIds(),
        finalization.signature(),
        transitions);
  }

  private Certificate verifyCertificate(
      long epochNumber,
      Statement statement,
      List<String> signerIds,
      BlsSignature signature,
      List<EpochTransition> transitions) {
    Epoch epoch =
        new ReceiptVerifier(SCHEME, genesis)
            .verifyTransitions(selectTransitions(transitions, epochNumber));
    Snapshot snapshot = epoch.snapshot();
    signerIds.forEach(
        nodeId ->
            check(snapshot.indexOf(nodeId) >= 0, "epoch %s has no node %s", epochNumber, nodeId));
    Certificate certificate =
        new Certificate(
            statement,
            NodeSet.of(snapshot.nodeCount(), signerIds.stream().mapToInt(snapshot::indexOf)),
            signature);
    check(
        certificate.verify(SCHEME, epoch),
        "view %s lacks a valid signature of a commit quorum",
        statement.view());
    return certificate;
  }

  /** Compares two finalizations of one epoch with each other, and then with the nullification. */
  private Optional<Finding> compareFinalizations(
      long epoch, Certificate first, Certificate second, List<EpochTransition> transitions) {
    List<Certificate> certificates = new ArrayList<>(List.of(first, second));
    if (nullification != null && nullification.epoch() == epoch) {
      certificates.add(
          verifyCertificate(
              epoch,
              Statement.createNullify(nullification.view()),
              nullification.signerIds(),
              nullification.signature(),
              transitions));
    }
    for (Certificate one : certificates) {
      for (Certificate other : certificates) {
        if (one.statement().conflictsWith(other.statement())) {
          return Optional.of(
              nameOffenders(
                  Evidence.create(
                      epoch,
                      SignedClaim.OfVote.fromCertificate(one),
                      SignedClaim.OfVote.fromCertificate(other)),
                  transitions));
        }
      }
    }
    return Optional.empty();
  }

  /** Compares the two chains in each epoch, since they can part at an epoch boundary. */
  Finding analyzeChains(EpochChain first, EpochChain second) {
    List<Head> firstHeads = verifyChain(genesis, first);
    List<Head> secondHeads = verifyChain(genesis, second);
    Optional<Finding> unattributed = Optional.empty();
    for (int epoch = 0; epoch < Math.min(firstHeads.size(), secondHeads.size()); epoch++) {
      Head one = firstHeads.get(epoch);
      Head other = secondHeads.get(epoch);
      if (!one.header().snapshotHash().equals(other.header().snapshotHash())) {
        break;
      }
      Optional<Finding> finding =
          compareFinalizations(
              epoch, one.toCertificate(), other.toCertificate(), first.transitions());
      if (finding.isPresent()) {
        return finding.get();
      }
      if (one.header().excludes(other.header())) {
        unattributed =
            Optional.of(
                new Finding(
                    "The finalizations conflict. "
                        + NOT_ATTRIBUTABLE.formatted(
                            epoch, Math.min(one.header().view(), other.header().view()))));
      }
    }
    return unattributed.orElseGet(
        () ->
            new Finding(
                "The heads show no conflict by themselves. A consistency proof decides whether one ledger extends the other."));
  }

  /** Returns one head per epoch: the closing heads, and then the chain's own. */
  private static List<Head> verifyChain(Genesis genesis, EpochChain chain) {
    new ReceiptVerifier(SCHEME, genesis).verifyHead(chain.head(), chain.transitions());
    return Stream.concat(
            chain.transitions().stream().map(EpochTransition::closingHead), Stream.of(chain.head()))
        .toList();
  }

  private Finding nameOffenders(Evidence evidence, List<EpochTransition> givenTransitions) {
    List<EpochTransition> transitions = selectTransitions(givenTransitions, evidence.epoch());
    List<NodeInfo> offenders =
        new ReceiptVerifier(SCHEME, genesis).verifyEvidence(evidence, transitions);
    Evidence.OfClaims claims = (Evidence.OfClaims) evidence;
    long view =
        Stream.of(claims.first(), claims.second())
            .mapToLong(
                signed -> signed instanceof SignedClaim.OfVote vote ? vote.statement().view() : -1)
            .max()
            .orElseThrow();
    check(
        evidence.kind() == OffenseKind.DOUBLE_FINALIZE
            || evidence.kind() == OffenseKind.FINALIZE_AND_NULLIFY,
        "the evidence holds no finalization");
    return new Finding(
        "These nodes %s view %d of epoch %d."
            .formatted(
                evidence.kind() == OffenseKind.DOUBLE_FINALIZE
                    ? "finalized two different blocks in"
                    : "both finalized and nullified",
                view,
                evidence.epoch()),
        offenders,
        Optional.of(new EvidenceProof(evidence, transitions)));
  }
}
