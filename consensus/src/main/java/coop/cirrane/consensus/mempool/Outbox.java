package coop.cirrane.consensus.mempool;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import coop.cirrane.consensus.collect.FairQueue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.OffenseKey;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The submissions that this node has accepted and no final block holds. It sends them to each new
 * leader, across epochs.
 */
public final class Outbox {
  private static final int MAX_OTHER_ITEM_COUNT = 4_096;

  private record Accepted<T>(T item, long acceptedMs) {}

  private final ReplicaContext replica;
  private final Consumer<Evidence> storeEvidence;
  private final ProposalOutbox proposals;
  private final Map<Digest, Accepted<Withdrawal>> withdrawalsByProposal = new LinkedHashMap<>();
  private final Multiset<Ed25519PublicKey> withdrawingMembers = HashMultiset.create();
  private final Map<OffenseKey, Accepted<Evidence>> evidence = new LinkedHashMap<>();

  private @Nullable Accepted<Fence> fence;
  private @Nullable SubmissionRouter router;
  private @Nullable Accepted<Inputs> emptyBlockRequest;
  private long otherInputsSentMs;
  private int otherInputsResendCount;

  /** {@code storeEvidence} gets each piece of evidence that this outbox starts to hold. */
  public Outbox(ReplicaContext replica, Consumer<Evidence> storeEvidence) {
    this.storeEvidence = storeEvidence;
    this.replica = replica;
    proposals = new ProposalOutbox(replica, this::getRouter, this::onProposalDropped);
  }

  /** Returns the wait before an input goes to the same leader again. It doubles twice. */
  static long computeResendDelayMs(int resendCount) {
    return Tuning.SUBMISSION_RESEND_MS << Math.min(resendCount, 2);
  }

  public int getProposalCount() {
    return proposals.size();
  }

  /** Returns this node's proposals that the last committed block opened. */
  public List<SignedProposal> listLastOpenedProposals() {
    return proposals.listLastOpened();
  }

  /** Returns whether far more of its member's proposals have opened than were sent before it. */
  public boolean isOvertaken(SignedProposal signed) {
    return proposals.isOvertaken(signed.id());
  }

  public Optional<Rejection> addProposal(SignedProposal signed, boolean isLowRate) {
    return proposals.add(signed, isLowRate);
  }

  /**
   * A withdrawal of a proposal that is still pending here waits until a block opens that proposal.
   */
  public Optional<Rejection> addWithdrawal(Withdrawal withdrawal) {
    Optional<Rejection> rejection = checkWithdrawal(withdrawal);
    if (rejection.isPresent() || withdrawalsByProposal.containsKey(withdrawal.proposalId())) {
      return rejection;
    }
    // A member may grow only while it holds less than remains free, so it leaves half for the
    // others.
    int ownCount = withdrawingMembers.count(withdrawal.memberKey());
    if (ownCount >= MAX_OTHER_ITEM_COUNT - withdrawalsByProposal.size()) {
      return Optional.of(
          new Rejection(
              Rejection.Code.OVERLOADED,
              ownCount + " withdrawals of this member wait for a block"));
    }
    withdrawalsByProposal.put(withdrawal.proposalId(), accept(withdrawal));
    withdrawingMembers.add(withdrawal.memberKey());
    sendOtherInputs(List.of(withdrawal), List.of());
    return Optional.empty();
  }

  private void removeWithdrawal(Digest proposalId) {
    Accepted<Withdrawal> removed = withdrawalsByProposal.remove(proposalId);
    if (removed != null) {
      withdrawingMembers.remove(removed.item().memberKey());
    }
  }

  public Optional<Rejection> addEvidence(Evidence submitted) {
    Evidence item = moveToCurrentEpoch(submitted);
    Optional<Rejection> rejection =
        isNewEvidence(item) ? checkEvidenceCapacity(evidence.size()) : Optional.empty();
    if (rejection.isEmpty()) {
      addOwnEvidence(item);
    }
    return rejection;
  }

  /**
   * Holds evidence that this node has formed or stored. Nobody would submit it again, so no limit
   * applies: each piece names a new offender, epoch and kind.
   */
  public void addOwnEvidence(Evidence formed) {
    Evidence item = moveToCurrentEpoch(formed);
    if (isNewEvidence(item)) {
      evidence.put(createKey(item), accept(item));
      storeEvidence.accept(item);
      sendOtherInputs(List.of(), List.of(item));
    }
  }

  /** Returns whether neither the ledger nor this outbox has its entries. */
  public boolean isNewEvidence(Evidence item) {
    return replica.getFinalizedState().isNewEvidence(item)
        && !evidence.containsKey(createKey(item));
  }

  /** Returns whether the ledger lacks an entry for it, also if it names an earlier epoch. */
  public boolean isUnrecorded(Evidence item) {
    return replica.getFinalizedState().isNewEvidence(moveToCurrentEpoch(item));
  }

  private OffenseKey createKey(Evidence item) {
    return OffenseKey.fromEvidence(item, replica.getFinalizedState());
  }

  public Stream<Evidence> streamEvidence() {
    return evidence.values().stream().map(Accepted::item);
  }

  /** Requires this node's own fence, signed with its current key. */
  void addFence(Fence ownFence) {
    // A repetition keeps its age, so that this node objects to a leader that omits the fence.
    if (fence == null || !fence.item().equals(ownFence)) {
      fence = accept(ownFence);
    }
    getRouter().submitToLeaders(-1, Inputs.ofFence(ownFence));
  }

  public void requestEmptyBlock() {
    if (router != null) {
      if (emptyBlockRequest == null) {
        emptyBlockRequest = new Accepted<>(Inputs.NONE, replica.getNowMs());
      }
      router.submitToLeaders(-1, Inputs.NONE);
    }
  }

  private <T> Accepted<T> accept(T item) {
    otherInputsResendCount = 0;
    return new Accepted<>(item, replica.getNowMs());
  }

  public void onCommitted(ExecutedBlock block) {
    emptyBlockRequest = null;
    // An earlier rules version takes no submission, and the next epoch's start checks the evidence.
    if (!(block instanceof BlockOutcome outcome)) {
      return;
    }
    proposals.onCommitted(outcome.block());
    boolean hasEvidence = !outcome.evidence().isEmpty();
    if (hasEvidence || outcome.block().hasPart(BodyPart.Withdrawals.class)) {
      otherInputsResendCount = 0;
    }
    if (!withdrawalsByProposal.isEmpty()) {
      for (Entry entry : outcome.entries()) {
        if (entry.content() instanceof Entry.Decision decision) {
          removeWithdrawal(decision.proposalId());
        }
      }
    }
    if (fence != null && !isFencePending(fence.item(), outcome)) {
      fence = null;
    }
    if (outcome.block().header().closesEpoch()) {
      moveEvidenceToNextEpoch(); // The next epoch's leaders get all inputs.
    } else if (hasEvidence) {
      evidence.values().removeIf(accepted -> !outcome.state().isNewEvidence(accepted.item()));
      sendOtherInputs(List.of(), listDueEvidence());
    }
  }

  /** A peer ignores the sender of a fence whose key a boundary has retired. */
  private boolean isFencePending(Fence ownFence, BlockOutcome outcome) {
    EngineState state = outcome.state();
    int nodeIndex = state.epoch().snapshot().indexOfVoter(ownFence.voterNumber());
    return nodeIndex >= 0
        && state.voters().getVoter(nodeIndex).nonce().equals(ownFence.previousNonce())
        && (!outcome.block().header().closesEpoch()
            || ownFence.verify(replica.scheme(), state.epoch()));
  }

  private Evidence moveToCurrentEpoch(Evidence item) {
    Snapshot current = replica.getFinalizedState().epoch().snapshot();
    return replica
        .ledger()
        .findEpoch(item.epoch())
        .map(named -> RecordEvidence.moveToEpoch(item, named.snapshot(), current))
        .orElse(item);
  }

  private void moveEvidenceToNextEpoch() {
    List<Accepted<Evidence>> held = List.copyOf(evidence.values());
    evidence.clear();
    for (Accepted<Evidence> accepted : held) {
      Evidence item = moveToCurrentEpoch(accepted.item());
      // An entry in the boundary block may already cover it.
      if (isNewEvidence(item)) {
        evidence.put(createKey(item), new Accepted<>(item, accepted.acceptedMs()));
      }
    }
  }

  public void onEpochStarted(EpochContext context, SubmissionRouter epochRouter) {
    router = epochRouter;
    if (context.selfIndex < 0) {
      Rejection rejection =
          new Rejection(
              Rejection.Code.UNAVAILABLE,
              "this node has left the snapshot and cannot forward submissions");
      proposals.dropAll(rejection);
    }
    // After a rotation of this node's keys, the leaders still take what it sends.
    if (context.epoch.snapshot().indexOf(replica.identity().nodeId()) < 0) {
      withdrawalsByProposal.clear();
      withdrawingMembers.clear();
      evidence.clear();
    }
    evidence
        .values()
        .removeIf(accepted -> !replica.getFinalizedState().isNewEvidence(accepted.item()));
    proposals.onEpochStarted();
    // One under a member's retired key must not keep out one under its new key.
    for (Accepted<Withdrawal> accepted : List.copyOf(withdrawalsByProposal.values())) {
      if (checkWithdrawal(accepted.item()).isPresent()) {
        removeWithdrawal(accepted.item().proposalId());
      }
    }
  }

  /** Sends everything that the new targets lack. */
  public void onTargetsChanged() {
    proposals.sendDueProposals();
    resendOtherInputs();
  }

  /** Drops what no block can hold any more, and resends what is overdue. */
  public void runMaintenance() {
    proposals.runMaintenance();
    if (replica.getNowMs() - otherInputsSentMs >= computeResendDelayMs(otherInputsResendCount)) {
      otherInputsResendCount++;
      resendOtherInputs();
    }
  }

  /**
   * Returns inputs that left before {@code sentBeforeMs} and that the tip lacks, one per element.
   */
  public Stream<Inputs> streamOverdueInputs(long sentBeforeMs) {
    LedgerState tip = getRouter().getTipState();
    return Streams.concat(
        streamOverdue(Stream.ofNullable(fence).toList(), sentBeforeMs).map(Inputs::ofFence),
        streamOverdue(evidence.values(), sentBeforeMs)
            .filter(tip::isNewEvidence)
            .map(item -> Inputs.ofOtherInputs(List.of(), List.of(item), List.of())),
        streamOverdue(withdrawalsByProposal.values(), sentBeforeMs)
            .filter(item -> tip.checkWithdrawal(item).isEmpty())
            .map(item -> Inputs.ofOtherInputs(List.of(item), List.of(), List.of())),
        selectUnopened(proposals.streamOverdue(sentBeforeMs)),
        streamOverdue(Stream.ofNullable(emptyBlockRequest).toList(), sentBeforeMs));
  }

  /** Like {@link #streamOverdueInputs}, for the proposals that no leader has been sent yet. */
  public Stream<Inputs> streamUnsentProposals(long acceptedBeforeMs) {
    return selectUnopened(proposals.streamUnsent(acceptedBeforeMs));
  }

  private Stream<Inputs> selectUnopened(Stream<SignedProposal> accepted) {
    LedgerState tip = getRouter().getTipState();
    return accepted
        .filter(signed -> !tip.containsProposal(signed))
        .map(signed -> Inputs.ofProposals(List.of(signed)));
  }

  private static <T> Stream<T> streamOverdue(Collection<Accepted<T>> items, long sentBeforeMs) {
    return items.stream()
        .takeWhile(accepted -> accepted.acceptedMs() < sentBeforeMs)
        .limit(MAX_OTHER_ITEM_COUNT)
        .map(Accepted::item);
  }

  private void onProposalDropped(Digest proposalId, Rejection rejection) {
    removeWithdrawal(proposalId);
    replica.listener().onProposalDropped(proposalId, rejection);
  }

  private Optional<Rejection> checkWithdrawal(Withdrawal withdrawal) {
    return proposals
            .find(withdrawal.proposalId())
            .filter(signed -> signed.proposal().memberKey().equals(withdrawal.memberKey()))
            .isPresent()
        ? Optional.empty()
        : replica.getFinalizedState().checkWithdrawal(withdrawal);
  }

  private static Optional<Rejection> checkEvidenceCapacity(int itemCount) {
    return itemCount < MAX_OTHER_ITEM_COUNT
        ? Optional.empty()
        : Optional.of(
            new Rejection(
                Rejection.Code.OVERLOADED, itemCount + " pieces of evidence wait for a block"));
  }

  /**
   * Sends one block's worth of the oldest items, and drops those that the ledger refuses. Members
   * take turns with their withdrawals.
   */
  private void resendOtherInputs() {
    otherInputsSentMs = replica.getNowMs();
    FairQueue<Ed25519PublicKey, Withdrawal> queue = new FairQueue<>(ArrayDeque::new);
    withdrawalsByProposal.values().forEach(each -> queue.add(each.item().memberKey(), each.item()));
    List<Withdrawal> withdrawals = new ArrayList<>();
    for (int count = 0; count < Limits.MAX_WITHDRAWALS_PER_BLOCK && !queue.isEmpty(); count++) {
      Withdrawal withdrawal = queue.removeTurn(1).getFirst();
      if (checkWithdrawal(withdrawal).isEmpty()) {
        withdrawals.add(withdrawal);
      } else {
        removeWithdrawal(withdrawal.proposalId());
      }
    }
    sendOtherInputs(withdrawals, listDueEvidence());
  }

  /** Returns one block's worth of the oldest evidence. */
  private List<Evidence> listDueEvidence() {
    return streamEvidence().limit(Limits.MAX_EVIDENCE_PER_BLOCK).toList();
  }

  private void sendOtherInputs(List<Withdrawal> withdrawals, List<Evidence> dueEvidence) {
    List<Fence> fences = fence == null ? List.of() : List.of(fence.item());
    Inputs inputs = Inputs.ofOtherInputs(withdrawals, dueEvidence, fences);
    if (inputs.countInputs() > 0) {
      getRouter().submitToLeaders(-1, inputs);
    }
  }

  private SubmissionRouter getRouter() {
    return requireNonNull(router, "no epoch has started");
  }
}
