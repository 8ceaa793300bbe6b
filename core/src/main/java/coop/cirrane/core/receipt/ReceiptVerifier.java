package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Checks receipts, heads and evidence offline, as docs/reference/protocol.md specifies. Every check
 * that fails throws {@link VerificationException}. An instance is thread-safe, and remembers recent
 * epochs, heads and ballot records, so that callers should share one.
 */
public final class ReceiptVerifier {
  private final SignatureScheme scheme;
  private final Genesis genesis;
  private final EpochChainVerifier epochChain;
  private final BallotSignatureCache ballotSignatures;
  private final RangeVerifier rangeVerifier;
  private final Supplier<RecordInterner> interner = Suppliers.memoize(RecordInterner::new);

  /** Trusts {@code genesis}, including its proofs of possession. */
  public ReceiptVerifier(SignatureScheme scheme, Genesis genesis) {
    this(scheme, Epoch.createFirst(genesis));
  }

  /**
   * Trusts {@code trustedEpoch}, and accepts only heads of that epoch or of its successors. What
   * rests only on the keys of an earlier epoch gets no verdict, which is an {@link
   * IllegalArgumentException}.
   */
  public ReceiptVerifier(SignatureScheme scheme, Epoch trustedEpoch) {
    this.scheme = scheme;
    genesis = trustedEpoch.genesis();
    epochChain = new EpochChainVerifier(scheme, trustedEpoch);
    SignatureCache signatures = new SignatureCache();
    ballotSignatures = new BallotSignatureCache(scheme, signatures);
    rangeVerifier = new RangeVerifier(scheme, genesis.ledgerId(), epochChain, signatures);
  }

  public Genesis genesis() {
    return genesis;
  }

  /** Returns a reader for one connection. It shares equal records with this verifier's others. */
  public BundleReader createBundleReader() {
    return new BundleReader(
        reader -> interner.get().readChoices(reader), record -> interner.get().intern(record));
  }

  /** Returns the highest verified epoch. A proof may omit the transitions that lead to it. */
  public Epoch getLatestEpoch() {
    return epochChain.getLatestEpoch();
  }

  /** Returns 0 for a verifier that starts from the genesis. */
  public long getTrustedEpochNumber() {
    return epochChain.getTrustedEpochNumber();
  }

  /** Retired keys can sign a chain of other snapshots that returns to the trusted one. */
  private void requireTrusted(long epochNumber, String subject) {
    checkArgument(
        epochNumber >= getTrustedEpochNumber(),
        "no verdict: %s rests on the keys of epoch %s, before the trusted epoch %s; verify it from the genesis, or verify a page with its entry",
        subject,
        epochNumber,
        getTrustedEpochNumber());
  }

  /** Returns the first epoch, the trusted epoch, or one of the 64 highest verified epochs. */
  public Optional<Epoch> findEpoch(long epochNumber) {
    return epochChain.findEpoch(epochNumber);
  }

  /** Checks consecutive transitions that start in a known epoch, and returns the last epoch. */
  @CanIgnoreReturnValue
  public Epoch verifyTransitions(List<EpochTransition> transitions) {
    if (transitions.isEmpty()) {
      return getLatestEpoch();
    }
    long lastNumber = transitions.getLast().closingHead().header().epoch() + 1;
    requireTrusted(lastNumber, "the snapshot");
    return epochChain.followTransitions(transitions, lastNumber, _ -> {});
  }

  /** Checks {@code head}, given the transitions from a known epoch, and returns its epoch. */
  @CanIgnoreReturnValue
  public Epoch verifyHead(Head head, List<EpochTransition> transitions) {
    Epoch epoch = epochChain.followTransitions(transitions, head.header().epoch(), _ -> {});
    epochChain.checkHead(epoch, head);
    return epoch;
  }

  /**
   * Checks {@code evidence}, given the transitions from a known epoch, and returns the offenders.
   * Throws {@link IllegalArgumentException}, which is no verdict, unless it is {@link
   * Evidence.OfClaims}.
   */
  public List<NodeInfo> verifyEvidence(Evidence evidence, List<EpochTransition> transitions) {
    requireTrusted(evidence.epoch(), "the evidence");
    if (!(evidence instanceof Evidence.OfClaims claims)) {
      throw new IllegalArgumentException(
          (evidence instanceof Evidence.OfChoices ? "a rejoin" : "a fence")
              + " can excuse these two choices, so only their offense entry is a proof; save it with `evidence export`");
    }
    Epoch epoch = epochChain.followTransitions(transitions, evidence.epoch(), _ -> {});
    check(
        claims.verify(scheme, epoch),
        "a signature of the evidence is invalid in epoch %s",
        epoch.number());
    return evidence.streamOffenders().mapToObj(epoch.snapshot()::getNode).toList();
  }

  @CanIgnoreReturnValue
  public VerifiedReceipt verify(Receipt receipt) {
    check(
        receipt.entry().content() instanceof Entry.Decision,
        "entry %s is not a decision",
        receipt.entry().index());
    return switch (receipt) {
      case LegacyReceipt legacy -> verifyLegacyBundle(legacy.toBundle()).getFirst();
      case RangeReceipt range -> verify(range);
    };
  }

  @CanIgnoreReturnValue
  public VerifiedRangeReceipt verify(RangeReceipt receipt) {
    return verify(receipt.toBundle()).getFirst();
  }

  /** Returns the receipts in the order of the bundle. One invalid receipt refuses all of them. */
  @CanIgnoreReturnValue
  public List<VerifiedRangeReceipt> verify(RangeBundle bundle) {
    return rangeVerifier.verifyBundle(bundle);
  }

  /** Like {@link #verify(RangeBundle)}, for a bundle of any rules version. */
  @CanIgnoreReturnValue
  public List<VerifiedReceipt> verify(Bundle bundle) {
    return switch (bundle) {
      case ReceiptBundle legacy -> verifyLegacyBundle(legacy);
      case RangeBundle range -> Collections.unmodifiableList(verify(range));
    };
  }

  /** Checks the ballots on an open proposal. {@code point} must be that of a verified head. */
  public OpenBallots.Count verify(OpenBallots ballots, ReadPoint point) {
    return ballots.verify(scheme, epochChain, point);
  }

  /** Checks an offense entry or a conflict entry, with the signatures behind it. */
  public void verify(ConflictProof proof) {
    proof.verify(scheme, epochChain);
  }

  /**
   * Checks the signatures of ballots that a verified receipt does not count, and returns the
   * counted or else the late choice of each node of its snapshot. It omits the ballots of the
   * epochs before the trusted one.
   */
  @CanIgnoreReturnValue
  public ChoiceVector verifyLateBallots(VerifiedReceipt verified, List<LateBallot> lateBallots) {
    if (verified instanceof VerifiedRangeReceipt range) {
      check(
          lateBallots.isEmpty(),
          "a receipt of rules version 4 holds its late ballots as late_records");
      return range.allChoicesByNode();
    }
    if (lateBallots.isEmpty()) {
      return verified.choicesByNode();
    }
    Receipt receipt = verified.toReceipt();
    Set<Long> numbers = lateBallots.stream().map(LateBallot::epoch).collect(Collectors.toSet());
    Map<Long, Epoch> epochs = new HashMap<>();
    epochChain.followTransitions(
        receipt.transitions(),
        receipt.head().header().epoch(),
        epoch -> {
          if (numbers.contains(epoch.number())) {
            epochs.put(epoch.number(), epoch);
          }
        });
    for (LateBallot late : lateBallots) {
      Epoch epoch = epochs.computeIfAbsent(late.epoch(), epochChain::getEpoch);
      check(
          late.epoch() >= verified.entry().epoch()
              && epoch.rulesVersion() < RulesVersion.FOURTH
              && (!epoch.isVersion1() || late.ballot() instanceof BallotRecord)
              && late.verify(
                  scheme, epoch, verified.decision(), receipt.openingHeader().batchSize()),
          "a late ballot is invalid");
    }
    return LateBallot.addLateChoices(
        verified.choicesByNode(),
        verified.snapshot(),
        verified.decision(),
        lateBallots.stream().filter(late -> late.epoch() >= getTrustedEpochNumber()).toList(),
        number -> requireNonNull(epochs.get(number)));
  }

  private List<VerifiedReceipt> verifyLegacyBundle(ReceiptBundle bundle) {
    Set<Long> entryEpochNumbers = new HashSet<>();
    bundle.groups().forEach(group -> entryEpochNumbers.add(group.getEpochNumber()));
    Map<Long, Epoch> entryEpochs = new HashMap<>();
    Epoch headEpoch =
        epochChain.followTransitions(
            bundle.transitions(),
            bundle.head().header().epoch(),
            epoch -> {
              if (entryEpochNumbers.contains(epoch.number())) {
                entryEpochs.put(epoch.number(), epoch);
              }
            });
    Runnable awaitHeadCheck = epochChain.startHeadCheck(headEpoch, bundle.head());

    List<VerifiedReceipt> receipts = new ArrayList<>();
    for (ReceiptBundle.Group group : bundle.groups()) {
      Epoch epoch = entryEpochs.computeIfAbsent(group.getEpochNumber(), epochChain::getEpoch);
      verifyGroup(bundle, group, epoch, receipts);
    }
    check(
        SignedProposal.verifyAll(
            scheme, genesis.ledgerId(), Lists.transform(receipts, VerifiedReceipt::proposal)),
        "a member signature is invalid");
    awaitHeadCheck.run();
    return receipts;
  }

  private void verifyGroup(
      ReceiptBundle bundle,
      ReceiptBundle.Group group,
      Epoch epoch,
      List<VerifiedReceipt> receipts) {
    BlockHeader opening = group.openingHeader();
    Digest openingHash = opening.computeHash();
    Snapshot snapshot = epoch.snapshot();
    check(
        epoch.rulesVersion() < RulesVersion.FOURTH
            && opening.extension().isEmpty()
            && group.items().stream().allMatch(item -> item.decision().count().isEmpty()),
        "a receipt of rules version 4 must have range records");
    check(
        opening.epoch() == epoch.number()
            ? opening.snapshotHash().equals(snapshot.hash())
            : opening.epoch() < epoch.number() && !epoch.isVersion1(),
        "the opening header does not name the snapshot of epoch %s",
        epoch.number());
    if (opening.epoch() < epoch.number()) {
      requireTrusted(epoch.number(), "the snapshot of a carried proposal");
    }
    for (BallotProof record : group.ballots()) {
      check(
          record instanceof BallotRecord || !epoch.isVersion1(),
          "epoch %s has rules version 1, which has no ballot sets",
          epoch.number());
      check(
          record.fitsBatchSize(opening.batchSize())
              && record.attestation().fitsNodeCount(snapshot.nodeCount()),
          "a ballot record does not fit the batch size or the node count");
    }
    BitSet countedRecords = new BitSet();
    for (ReceiptBundle.Item item : group.items()) {
      check(
          item.entry().epoch() == epoch.number(),
          "entry %s is not of its group's epoch %s",
          item.entry().index(),
          epoch.number());
      checkInclusion(item, opening, openingHash, bundle.head().header());
      BallotColumn column = BallotColumn.count(snapshot, group.ballots(), item.decision());
      check(
          column.matches(item.decision()),
          "the ballots do not give the weights and the ballots_hash of entry %s",
          item.entry().index());
      countedRecords.or(column.countedRecords());
      receipts.add(
          new VerifiedLegacyReceipt(
              bundle, group, item, column, snapshot, checkOutcome(item, epoch)));
    }
    check(
        countedRecords.cardinality() == group.ballots().size(),
        "ballot record %s adds no counted ballot",
        countedRecords.nextClearBit(0));
    check(
        ballotSignatures.verifyAll(epoch, openingHash, group.ballots()),
        "a ballot signature is invalid");
  }

  private static void checkInclusion(
      ReceiptBundle.Item item, BlockHeader opening, Digest openingHash, BlockHeader head) {
    Entry entry = item.entry();
    Entry.Decision decision = item.decision();
    check(
        MerkleProofs.verifyInclusion(
            entry.computeHash(),
            entry.index(),
            head.ledgerSize(),
            item.inclusionPath(),
            head.ledgerRoot()),
        "inclusion_path does not lead from entry %s to the head's ledger_root",
        entry.index());
    check(
        decision.proposalId().equals(item.proposal().id()),
        "entry %s decides proposal %s, not %s",
        entry.index(),
        decision.proposalId(),
        item.proposal().id());
    check(
        decision.openingHash().equals(openingHash),
        "entry %s does not name the opening header",
        entry.index());
    check(
        MerkleProofs.verifyInclusion(
            MerkleHashes.hashLeaf(decision.proposalId()),
            decision.position(),
            opening.batchSize(),
            item.batchPath(),
            opening.batchRoot()),
        "batch_path does not lead from position %s to the opening header's batch_root",
        decision.position());
  }

  /** Checks that the weights justify the outcome, and returns the required weight. */
  private static long checkOutcome(ReceiptBundle.Item item, Epoch epoch) {
    Proposal proposal = item.proposal().proposal();
    check(
        epoch.isVersion1()
            || item.decision().outcome() == Outcome.EXPIRED
            || item.entry().timestampMs() <= proposal.deadlineMs(),
        "timestamp_ms %s is after deadline_ms %s, so the outcome must be expired",
        item.entry().timestampMs(),
        proposal.deadlineMs());
    return OutcomeRules.checkWeights(proposal, item.entry(), epoch);
  }
}
