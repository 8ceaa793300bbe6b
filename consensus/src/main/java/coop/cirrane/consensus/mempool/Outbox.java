package coop.cirrane.consensus.mempool;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.PendingProposals.Pending;
import coop.cirrane.consensus.protocol.OffenseKey;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.Rejection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The submissions that this node has accepted and no final block holds. It sends them to each new
 * leader, across epochs. The cost of a step follows the items that it names or sends.
 */
public final class Outbox {
  private static final int MAX_OTHER_ITEM_COUNT = 4_096;

  /** Each message costs a busy leader as much as several proposals. */
  private static final int BUSY_LINGER_FACTOR = 4;

  private static final int MAX_PROPOSALS_PER_MESSAGE = 256;

  private record Accepted<T>(T item, long acceptedMs) {}

  private final ReplicaContext replica;
  private final PendingProposals proposals;

  /** The proposals that have gone only to a relay, in the order of their transmission. */
  private final Deque<Pending> relayedProposals = new ArrayDeque<>();

  private final Map<Digest, Accepted<Withdrawal>> withdrawalsByProposal = new LinkedHashMap<>();
  private final Map<OffenseKey, Accepted<Evidence>> evidence = new LinkedHashMap<>();
  private @Nullable Accepted<Rejoin> rejoin;
  private @Nullable SubmissionRouter router;
  private boolean isSendScheduled;

  private long lastSendMs = ReplicaContext.NEVER_MS;

  public Outbox(ReplicaContext replica) {
    this.replica = replica;
    proposals = new PendingProposals(replica);
  }

  public int getProposalCount() {
    return proposals.size();
  }

  public boolean hasWork() {
    return proposals.size() > 0
        || !withdrawalsByProposal.isEmpty()
        || !evidence.isEmpty()
        || rejoin != null;
  }

  public Optional<Rejection> addProposal(SignedProposal signed) {
    if (proposals.find(signed.id()) != null) {
      return Optional.empty();
    }
    Optional<Rejection> rejection =
        checkProposal(signed)
            .or(
                () ->
                    proposals
                        .checkCapacity(signed.proposal().memberId())
                        .map(message -> new Rejection(Rejection.Code.OVERLOADED, message)));
    if (rejection.isEmpty()) {
      proposals.add(signed);
      replica.listener().onProposalAccepted(signed.id());
      scheduleSend();
    }
    return rejection.filter(found -> found.code() != Rejection.Code.DUPLICATE);
  }

  /**
   * A withdrawal of a proposal that is still pending here waits until a block opens that proposal.
   */
  public Optional<Rejection> addWithdrawal(Withdrawal withdrawal) {
    Optional<Rejection> rejection =
        checkWithdrawal(withdrawal).or(() -> checkOtherCapacity(withdrawalsByProposal.size()));
    if (rejection.isEmpty()
        && withdrawalsByProposal.putIfAbsent(withdrawal.proposalId(), accept(withdrawal)) == null) {
      sendOtherInputs(List.of(withdrawal), List.of(), List.of());
    }
    return rejection;
  }

  public Optional<Rejection> addEvidence(Evidence item) {
    OffenseKey key = OffenseKey.fromEvidence(item);
    if (!replica.getFinalizedState().isNewEvidence(item) || evidence.containsKey(key)) {
      return Optional.empty();
    }
    Optional<Rejection> rejection = checkOtherCapacity(evidence.size());
    if (rejection.isEmpty()) {
      evidence.put(key, accept(item));
      sendOtherInputs(List.of(), List.of(item), List.of());
    }
    return rejection;
  }

  /** Requires this node's own record for the current epoch. */
  void addRejoin(Rejoin record) {
    rejoin = accept(record);
    sendOtherInputs(List.of(), List.of(), List.of(record));
  }

  private <T> Accepted<T> accept(T item) {
    return new Accepted<>(item, replica.getNowMs());
  }

  public void onCommitted(ExecutedBlock block) {
    BlockBody body = block.block().getBody();

    if (proposals.size() > 0) {
      body.proposals().forEach(proposals::onOpened);
      proposals.listDeadlinesBefore(block.state().timestampMs()).forEach(this::dropIfRefused);
      // Proposals that a quota refuses would otherwise hold up their member's other types.
      proposals.checkOldest(this::dropIfRefused);
      scheduleSend();
    }
    if (rejoin != null && body.rejoins().contains(rejoin.item())) {
      rejoin = null;
    }
    if (!withdrawalsByProposal.isEmpty()) {
      for (Entry entry : block.entries()) {
        if (entry.content() instanceof Entry.Decision decision) {
          withdrawalsByProposal.remove(decision.proposalId());
        }
      }
    }
    if (!body.evidence().isEmpty()) {
      evidence.values().removeIf(accepted -> !block.state().isNewEvidence(accepted.item()));
    }
  }

  public void onEpochStarted(EpochContext context, SubmissionRouter epochRouter) {
    router = epochRouter;
    rejoin = null;
    if (context.selfIndex < 0) {
      Rejection rejection =
          new Rejection(
              Rejection.Code.UNAVAILABLE,
              "this node has left the snapshot and cannot forward submissions");
      proposals.listDeadlinesBefore(Long.MAX_VALUE).forEach(pending -> drop(pending, rejection));
      withdrawalsByProposal.clear();
      evidence.clear();
    }
    proposals.listSentUntil(Long.MAX_VALUE).forEach(pending -> pending.sentWindow = -1);
  }

  /** Sends everything that the new targets lack. */
  public void onTargetsChanged() {
    long currentWindow = getRouter().getTargets().currentWindow();
    resendProposals(
        proposals.listSentUntil(Long.MAX_VALUE).stream()
            .filter(pending -> pending.sentWindow < currentWindow)
            .toList());
    resendOtherInputs();
  }

  /** Sends directly what a relay may have withheld. */
  public void tick() {
    long sentBeforeMs = replica.getNowMs() - getRouter().getLoad().getRetryDelayMs() * 3 / 4;
    List<Pending> overdue = new ArrayList<>();
    while (!relayedProposals.isEmpty() && relayedProposals.peek().firstSentMs <= sentBeforeMs) {
      Pending pending = relayedProposals.remove();
      if (proposals.find(pending.proposal.id()) != null) {
        pending.sentWindow = -1;
        overdue.add(pending);
      }
    }
    if (!overdue.isEmpty()) {
      resendProposals(overdue);
    }
  }

  /** Drops what no block can hold any more, and resends what is overdue. */
  public void runMaintenance() {
    List<Pending> overdue = new ArrayList<>();
    for (Pending pending :
        proposals.listSentUntil(replica.getNowMs() - Tuning.SUBMISSION_RESEND_MS)) {
      pending.sentWindow = -1;
      dropIfRefused(pending);
      if (proposals.find(pending.proposal.id()) != null) {
        overdue.add(pending);
      }
    }
    resendProposals(overdue);
    scheduleSend();
    if (rejoin != null && replica.getNowMs() - rejoin.acceptedMs() >= Tuning.REJOIN_LIFETIME_MS) {
      rejoin = null;
    }
    resendOtherInputs();
  }

  /** Returns inputs that left before {@code sentBeforeMs} and that the tip lacks, one per body. */
  public List<BlockBody> listOverdueInputs(long sentBeforeMs) {
    if (!hasWork()) {
      return List.of();
    }
    LedgerState tip = getRouter().getTipState();
    int maxCount = Tuning.MEMBER_PROPOSALS_PER_BLOCK;
    return Streams.concat(
            streamOverdue(evidence.values(), sentBeforeMs, Limits.MAX_EVIDENCE_PER_BLOCK)
                .filter(tip::isNewEvidence)
                .map(item -> BlockBody.ofOtherInputs(List.of(), List.of(item), List.of())),
            streamOverdue(withdrawalsByProposal.values(), sentBeforeMs, maxCount)
                .filter(item -> tip.checkWithdrawal(item).isEmpty())
                .map(item -> BlockBody.ofOtherInputs(List.of(item), List.of(), List.of())),
            proposals
                .streamOverdue(sentBeforeMs, maxCount)
                .limit(Tuning.MAX_BLOCK_PROPOSAL_COUNT)
                .filter(signed -> !tip.containsProposal(signed))
                .map(signed -> BlockBody.ofProposals(List.of(signed))))
        .toList();
  }

  private static <T> Stream<T> streamOverdue(
      Collection<Accepted<T>> items, long sentBeforeMs, int maxCount) {
    return items.stream()
        .takeWhile(accepted -> accepted.acceptedMs() < sentBeforeMs)
        .limit(maxCount)
        .map(Accepted::item);
  }

  private void dropIfRefused(Pending pending) {
    checkProposal(pending.proposal).ifPresent(rejection -> drop(pending, rejection));
  }

  private void drop(Pending pending, Rejection rejection) {
    Digest proposalId = pending.proposal.id();
    proposals.remove(proposalId);
    if (rejection.code() != Rejection.Code.DUPLICATE) {
      withdrawalsByProposal.remove(proposalId);
      replica.listener().onProposalDropped(proposalId, rejection);
    }
  }

  /**
   * Only a final block makes a deadline pass. Until then a leader with another clock can open the
   * proposal, so it is forwarded; a leader that finds it late writes that block.
   */
  private Optional<Rejection> checkProposal(SignedProposal signed) {
    LedgerState state = replica.getFinalizedState();
    return state.checkProposal(
        signed, Math.min(replica.getBlockTimeMs(state), signed.proposal().deadlineMs()));
  }

  private Optional<Rejection> checkWithdrawal(Withdrawal withdrawal) {
    Pending pending = proposals.find(withdrawal.proposalId());
    return pending != null && pending.proposal.proposal().memberKey().equals(withdrawal.memberKey())
        ? Optional.empty()
        : replica.getFinalizedState().checkWithdrawal(withdrawal);
  }

  private static Optional<Rejection> checkOtherCapacity(int itemCount) {
    return itemCount < MAX_OTHER_ITEM_COUNT
        ? Optional.empty()
        : Optional.of(
            new Rejection(
                Rejection.Code.OVERLOADED,
                itemCount + " submissions of this kind wait for a block"));
  }

  private void scheduleSend() {
    if (!isSendScheduled && proposals.hasWaiting()) {
      isSendScheduled = true;
      // The first proposal after a pause leaves at once, and those that follow it share a message.
      long lingerMs =
          Tuning.SUBMISSION_LINGER_MS * (getRouter().getLoad().isHigh() ? BUSY_LINGER_FACTOR : 1);
      long delayMs = lastSendMs + lingerMs - replica.getNowMs();
      replica.host().schedule(Math.max(0, delayMs), this::sendNewProposals);
    }
  }

  private void sendNewProposals() {
    isSendScheduled = false;
    lastSendMs = replica.getNowMs();
    long lastWindow = getRouter().getTargets().lastWindow();
    for (List<Pending> chunk :
        Lists.partition(proposals.releaseWaiting(), MAX_PROPOSALS_PER_MESSAGE)) {
      chunk.forEach(pending -> proposals.onSent(pending, lastWindow));
      if (getRouter().submitThroughRelay(toBody(chunk))) {
        relayedProposals.addAll(chunk);
      } else {
        getRouter().submitToLeaders(-1, toBody(chunk));
      }
    }
  }

  private void resendProposals(List<Pending> due) {
    LedgerState tip = getRouter().getTipState();
    long lastWindow = getRouter().getTargets().lastWindow();
    Map<Long, List<Pending>> dueBySentWindow = new TreeMap<>();
    for (Pending pending : due) {
      if (!tip.containsProposal(pending.proposal)) {
        dueBySentWindow.computeIfAbsent(pending.sentWindow, _ -> new ArrayList<>()).add(pending);
        proposals.onSent(pending, lastWindow);
      }
    }
    dueBySentWindow.forEach(
        (sentWindow, group) ->
            Lists.partition(group, MAX_PROPOSALS_PER_MESSAGE)
                .forEach(chunk -> getRouter().submitToLeaders(sentWindow, toBody(chunk))));
  }

  private static BlockBody toBody(List<Pending> chunk) {
    return BlockBody.ofProposals(Lists.transform(chunk, pending -> pending.proposal));
  }

  /** Sends one block's worth of the oldest items, and drops those that the ledger refuses. */
  private void resendOtherInputs() {
    List<Withdrawal> withdrawals = new ArrayList<>();
    for (Withdrawal withdrawal :
        streamOverdue(
                withdrawalsByProposal.values(), Long.MAX_VALUE, Limits.MAX_WITHDRAWALS_PER_BLOCK)
            .toList()) {
      if (checkWithdrawal(withdrawal).isEmpty()) {
        withdrawals.add(withdrawal);
      } else {
        withdrawalsByProposal.remove(withdrawal.proposalId());
      }
    }
    sendOtherInputs(
        withdrawals,
        streamOverdue(evidence.values(), Long.MAX_VALUE, Limits.MAX_EVIDENCE_PER_BLOCK).toList(),
        rejoin == null ? List.of() : List.of(rejoin.item()));
  }

  private void sendOtherInputs(
      List<Withdrawal> withdrawals, List<Evidence> dueEvidence, List<Rejoin> rejoins) {
    BlockBody items = BlockBody.ofOtherInputs(withdrawals, dueEvidence, rejoins);
    if (items.countInputs() > 0) {
      getRouter().submitToLeaders(-1, items);
    }
  }

  private SubmissionRouter getRouter() {
    return requireNonNull(router, "no epoch has started");
  }
}
