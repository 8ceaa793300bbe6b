package coop.cirrane.consensus.mempool;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.pacing.LeaderTargets;
import coop.cirrane.consensus.protocol.OffenseKey;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.Rejection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The submissions that this node has accepted and no final block holds. It sends them to each new
 * leader, across epochs.
 */
public final class Outbox {
  private static final long MAX_PROPOSAL_BYTES = 16 << 20;
  private static final int MAX_OTHER_ITEM_COUNT = 4_096;

  /** A member whose oldest proposal has waited this long may add only a few more. */
  private static final long MAX_QUEUE_DELAY_MS = 1_500;

  private static final int DELAYED_MEMBER_PROPOSAL_COUNT = 8;

  /** A rejoining node sends a new record every second, and the ledger refuses a repeated one. */
  private static final long REJOIN_LIFETIME_MS = 3_000;

  private static final long LINGER_MS = 5;
  private static final long RESEND_INTERVAL_MS = 2_000;
  private static final int MAX_PROPOSALS_PER_MESSAGE = 256;

  private static final class PendingProposal {
    final SignedProposal proposal;
    final long acceptedMs;
    long sentWindow = -1;
    long sentMs;

    PendingProposal(SignedProposal proposal, long acceptedMs) {
      this.proposal = proposal;
      this.acceptedMs = acceptedMs;
    }
  }

  private static final class MemberQueue {
    final Set<PendingProposal> proposals = new LinkedHashSet<>();
    long byteCount;
  }

  private final ReplicaContext replica;

  private final Map<Digest, PendingProposal> proposals = new LinkedHashMap<>();
  private final Map<String, MemberQueue> queuesByMember = new HashMap<>();
  private final List<PendingProposal> unsentProposals = new ArrayList<>();
  private final Set<Withdrawal> withdrawals = new LinkedHashSet<>();
  private final Map<OffenseKey, Evidence> evidence = new LinkedHashMap<>();
  private final Map<Integer, Rejoin> rejoinsByNode = new LinkedHashMap<>();
  private final Map<Integer, Long> rejoinExpiriesMs = new HashMap<>();
  private long proposalByteCount;
  private @Nullable SubmissionRouter router;

  /** No pending proposal has an earlier deadline. */
  private long minDeadlineMs = Long.MAX_VALUE;

  public Outbox(ReplicaContext replica) {
    this.replica = replica;
  }

  public int getProposalCount() {
    return proposals.size();
  }

  public boolean hasWork() {
    return !proposals.isEmpty()
        || !withdrawals.isEmpty()
        || !evidence.isEmpty()
        || !rejoinsByNode.isEmpty();
  }

  public Optional<Rejection> addProposal(SignedProposal proposal) {
    if (proposals.containsKey(proposal.id())) {
      return Optional.empty();
    }
    Optional<Rejection> rejection =
        checkProposal(proposal).or(() -> checkCapacity(proposal.proposal().memberId()));
    if (rejection.isEmpty()) {
      PendingProposal pending = new PendingProposal(proposal, replica.getNowMs());
      proposals.put(proposal.id(), pending);
      minDeadlineMs = Math.min(minDeadlineMs, proposal.proposal().deadlineMs());
      MemberQueue queue =
          queuesByMember.computeIfAbsent(proposal.proposal().memberId(), _ -> new MemberQueue());
      queue.proposals.add(pending);
      addBytes(queue, Mempool.estimateByteCount(proposal));
      if (unsentProposals.isEmpty()) {
        replica.host().schedule(LINGER_MS, this::sendNewProposals);
      }
      unsentProposals.add(pending);
    }
    return rejection.filter(found -> found.code() != Rejection.Code.DUPLICATE);
  }

  /**
   * A withdrawal of a proposal that is still pending here waits until a block opens that proposal.
   */
  public Optional<Rejection> addWithdrawal(Withdrawal withdrawal) {
    Optional<Rejection> rejection =
        checkWithdrawal(withdrawal).or(() -> checkOtherCapacity(withdrawals));
    if (rejection.isEmpty() && withdrawals.add(withdrawal)) {
      sendOtherItems(List.of(withdrawal), List.of(), List.of());
    }
    return rejection;
  }

  private boolean isNewEvidence(Evidence item) {
    return replica.getFinalizedState().isNewEvidence(item)
        && !evidence.containsKey(OffenseKey.fromEvidence(item));
  }

  public Optional<Evidence> findOldestEvidence() {
    return evidence.values().stream().findFirst();
  }

  public Optional<Rejection> addEvidence(Evidence item) {
    if (!isNewEvidence(item)) {
      return Optional.empty();
    }
    Optional<Rejection> rejection = checkOtherCapacity(evidence.keySet());
    if (rejection.isEmpty()) {
      evidence.put(OffenseKey.fromEvidence(item), item);
      sendOtherItems(List.of(), List.of(item), List.of());
    }
    return rejection;
  }

  /** Requires a verified record of the current epoch. */
  void addRejoin(Rejoin rejoin) {
    if (!rejoin.equals(rejoinsByNode.put(rejoin.nodeIndex(), rejoin))) {
      rejoinExpiriesMs.put(rejoin.nodeIndex(), replica.getNowMs() + REJOIN_LIFETIME_MS);
      sendOtherItems(List.of(), List.of(), List.of(rejoin));
    }
  }

  public void onCommitted(ExecutedBlock block) {
    BlockBody body = block.block().getBody();
    if (!proposals.isEmpty()) {
      body.proposals().forEach(proposal -> remove(proposal.id()));
    }
    dropLateProposals(block.state());
    body.rejoins().forEach(rejoin -> rejoinsByNode.remove(rejoin.nodeIndex(), rejoin));
    withdrawals.removeIf(withdrawal -> checkWithdrawal(withdrawal).isPresent());
    evidence.values().removeIf(item -> !block.state().isNewEvidence(item));
  }

  private void dropLateProposals(LedgerState state) {
    if (minDeadlineMs >= state.timestampMs()) {
      return;
    }
    minDeadlineMs = Long.MAX_VALUE;
    for (PendingProposal pending : List.copyOf(proposals.values())) {
      long deadlineMs = pending.proposal.proposal().deadlineMs();
      if (deadlineMs < state.timestampMs()) {
        dropIfRefused(pending.proposal);
      } else {
        minDeadlineMs = Math.min(minDeadlineMs, deadlineMs);
      }
    }
  }

  public void onEpochStarted(EpochContext context, SubmissionRouter epochRouter) {
    router = epochRouter;
    rejoinsByNode.clear();
    if (context.selfIndex < 0) {
      Rejection rejection =
          new Rejection(
              Rejection.Code.UNAVAILABLE,
              "this node has left the snapshot and cannot forward submissions");
      List.copyOf(proposals.keySet()).forEach(proposalId -> drop(proposalId, rejection));
      unsentProposals.clear();
      withdrawals.clear();
      evidence.clear();
    }
    proposals.values().forEach(pending -> pending.sentWindow = -1);
  }

  /** Sends everything that the new targets lack. */
  public void onTargetsChanged() {
    resendProposals();
    sendOtherItems(withdrawals, evidence.values(), rejoinsByNode.values());
  }

  /** Drops what no block can hold any more, and resends what is overdue. */
  public void runMaintenance() {
    for (PendingProposal pending : List.copyOf(proposals.values())) {
      if (replica.getNowMs() - pending.sentMs >= RESEND_INTERVAL_MS) {
        pending.sentWindow = -1;
        dropIfRefused(pending.proposal);
      }
    }
    withdrawals.removeIf(withdrawal -> checkWithdrawal(withdrawal).isPresent());
    rejoinExpiriesMs.values().removeIf(expiryMs -> replica.getNowMs() >= expiryMs);
    rejoinsByNode.keySet().retainAll(rejoinExpiriesMs.keySet());
    onTargetsChanged();
  }

  private void dropIfRefused(SignedProposal proposal) {
    checkProposal(proposal).ifPresent(rejection -> drop(proposal.id(), rejection));
  }

  private void drop(Digest proposalId, Rejection rejection) {
    remove(proposalId);
    if (rejection.code() != Rejection.Code.DUPLICATE) {
      replica.listener().onProposalDropped(proposalId, rejection);
    }
  }

  /**
   * Only a final block makes a deadline pass. Until then a leader with another clock can open the
   * proposal, so it is forwarded; a leader that finds it late writes that block.
   */
  private Optional<Rejection> checkProposal(SignedProposal proposal) {
    LedgerState state = replica.getFinalizedState();
    return state.checkProposal(
        proposal, Math.min(replica.getBlockTimeMs(state), proposal.proposal().deadlineMs()));
  }

  private Optional<Rejection> checkWithdrawal(Withdrawal withdrawal) {
    PendingProposal pending = proposals.get(withdrawal.proposalId());
    return pending != null && pending.proposal.proposal().memberKey().equals(withdrawal.memberKey())
        ? Optional.empty()
        : replica.getFinalizedState().checkWithdrawal(withdrawal);
  }

  /** A member may take half of the free space, which always leaves some for the others. */
  private Optional<Rejection> checkCapacity(String memberId) {
    MemberQueue queue = queuesByMember.get(memberId);
    if ((queue == null ? 0 : queue.byteCount) >= MAX_PROPOSAL_BYTES - proposalByteCount) {
      return refuseAsOverloaded(
          "this node's queue holds "
              + proposals.size()
              + " proposals and has no space for member "
              + memberId);
    }
    // A member with less than half of the mean backlog is not the cause of a delay.
    if (queue != null
        && queue.proposals.size()
            >= Math.max(
                DELAYED_MEMBER_PROPOSAL_COUNT, proposals.size() / queuesByMember.size() / 2)) {
      long delayMs = replica.getNowMs() - queue.proposals.iterator().next().acceptedMs;
      if (delayMs > MAX_QUEUE_DELAY_MS) {
        return refuseAsOverloaded(
            queue.proposals.size()
                + " proposals of member "
                + memberId
                + " wait for a block, the oldest for "
                + delayMs
                + " ms");
      }
    }
    return Optional.empty();
  }

  private static Optional<Rejection> checkOtherCapacity(Set<?> items) {
    return items.size() < MAX_OTHER_ITEM_COUNT
        ? Optional.empty()
        : refuseAsOverloaded(items.size() + " submissions of this kind wait for a block");
  }

  private static Optional<Rejection> refuseAsOverloaded(String message) {
    return Optional.of(new Rejection(Rejection.Code.OVERLOADED, message));
  }

  private void remove(Digest proposalId) {
    PendingProposal pending = proposals.remove(proposalId);
    if (pending != null) {
      String memberId = pending.proposal.proposal().memberId();
      MemberQueue queue = requireNonNull(queuesByMember.get(memberId));
      queue.proposals.remove(pending);
      addBytes(queue, -Mempool.estimateByteCount(pending.proposal));
      if (queue.proposals.isEmpty()) {
        queuesByMember.remove(memberId);
      }
    }
  }

  private void addBytes(MemberQueue queue, long byteCount) {
    queue.byteCount += byteCount;
    proposalByteCount += byteCount;
  }

  private void sendNewProposals() {
    sendProposals(unsentProposals, (_, items) -> getRouter().submitNewProposals(items));
    unsentProposals.clear();
  }

  private void resendProposals() {

    LedgerState tip = getRouter().getTipState();
    long currentWindow = getRouter().getTargets().currentWindow();
    sendProposals(
        proposals.values().stream()
            .filter(
                pending ->
                    pending.sentWindow < currentWindow && !tip.containsProposal(pending.proposal))
            .toList(),
        getRouter()::submitToLeaders);
  }

  /** {@code submit} gets the last window that has been sent the proposals, and the proposals. */
  private void sendProposals(List<PendingProposal> due, BiConsumer<Long, BlockBody> submit) {
    LeaderTargets targets = getRouter().getTargets();
    Map<Long, List<SignedProposal>> proposalsBySentWindow = new TreeMap<>();
    for (PendingProposal pending : due) {
      proposalsBySentWindow
          .computeIfAbsent(pending.sentWindow, _ -> new ArrayList<>())
          .add(pending.proposal);
      pending.sentWindow = targets.lastWindow();
      pending.sentMs = replica.getNowMs();
    }
    proposalsBySentWindow.forEach(
        (sentWindow, group) -> {
          for (List<SignedProposal> chunk : Lists.partition(group, MAX_PROPOSALS_PER_MESSAGE)) {
            submit.accept(sentWindow, BlockBody.ofProposals(chunk));
          }
        });
  }

  private void sendOtherItems(
      Collection<Withdrawal> dueWithdrawals,
      Collection<Evidence> dueEvidence,
      Collection<Rejoin> dueRejoins) {
    BlockBody items =
        new BlockBody(
            0,
            List.of(),
            List.of(),
            dueWithdrawals.stream().limit(Limits.MAX_WITHDRAWALS_PER_BLOCK).toList(),
            dueEvidence.stream().limit(Limits.MAX_EVIDENCE_PER_BLOCK).toList(),
            dueRejoins.stream().limit(Limits.MAX_REJOINS_PER_BLOCK).toList());
    if (!items.equals(BlockBody.EMPTY)) {
      getRouter().submitToLeaders(-1, items);
    }
  }

  private SubmissionRouter getRouter() {
    return requireNonNull(router, "no epoch has started");
  }
}
