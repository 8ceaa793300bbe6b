package coop.cirrane.consensus.mempool;

import com.google.common.base.Suppliers;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.MemberQueue.Pending;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.Rejection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The proposals that this node has accepted and no final block holds. Each goes to a window's
 * leader once, and again only with a growing delay.
 */
final class ProposalOutbox {

  private static final int MAX_PROPOSALS_PER_MESSAGE = 256;
  private static final int MAX_PROPOSAL_BYTES_PER_MESSAGE = 256 << 10;

  private record QueueKey(String memberId, boolean isLowRate) {}

  private final ReplicaContext replica;
  private final Supplier<SubmissionRouter> router;
  private final BiConsumer<Digest, Rejection> onDropped;
  private final Map<Digest, Pending> byId = new HashMap<>();
  private final Map<QueueKey, MemberQueue> queuesByMember = new LinkedHashMap<>();
  private long byteCount;
  private List<SignedProposal> lastOpened = List.of();
  private long selectionNumber;
  private boolean isSendScheduled;
  private long lastSendMs = ReplicaContext.NEVER_MS;

  ProposalOutbox(
      ReplicaContext replica,
      Supplier<SubmissionRouter> router,
      BiConsumer<Digest, Rejection> onDropped) {
    this.replica = replica;
    this.router = router;
    this.onDropped = onDropped;
  }

  int size() {
    return byId.size();
  }

  Optional<SignedProposal> find(Digest proposalId) {
    return Optional.ofNullable(byId.get(proposalId)).map(pending -> pending.proposal);
  }

  Optional<Rejection> add(SignedProposal signed, boolean isLowRate) {
    Optional<Rejection> rejection = checkProposal(signed);
    Pending known = byId.get(signed.id());
    if (known != null) {
      rejection.ifPresent(found -> drop(known, found));
    } else if (rejection.isEmpty()) {
      rejection = enqueue(signed, isLowRate);
    }
    return rejection.filter(found -> found.code() != Rejection.Code.DUPLICATE);
  }

  /** A queue may take half of the free space. */
  private Optional<Rejection> enqueue(SignedProposal signed, boolean isLowRate) {
    long nowMs = replica.getNowMs();
    String memberId = signed.proposal().memberId();
    MemberQueue queue =
        queuesByMember.computeIfAbsent(
            new QueueKey(memberId, isLowRate), _ -> new MemberQueue(nowMs));
    if (queue.getByteCount() >= ProposalPool.MAX_QUEUED_BYTES - byteCount) {
      return refuse(
          "this node's queue holds "
              + size()
              + " proposals and has no space for member "
              + memberId);
    }
    if (queue.isFull(nowMs, () -> router.get().getTipState())) {
      return refuse(
          "%s proposals of member %s wait for a block, the oldest for %s ms"
              .formatted(queue.size(), memberId, nowMs - queue.getOldest().acceptedMs));
    }
    byId.put(signed.id(), queue.add(signed, nowMs, replica.host().getWallTimeMs()));
    byteCount += ProposalPool.estimateByteCount(signed);
    replica.listener().onProposalAccepted(signed.id());
    scheduleSend();
    return Optional.empty();
  }

  private static Optional<Rejection> refuse(String message) {
    return Optional.of(new Rejection(Rejection.Code.OVERLOADED, message));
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

  List<SignedProposal> listLastOpened() {
    return lastOpened;
  }

  boolean isOvertaken(Digest proposalId) {
    Pending pending = byId.get(proposalId);
    return pending != null && pending.queue.isOvertaken(pending);
  }

  void onCommitted(Block block) {
    lastOpened = new ArrayList<>();
    if (byId.isEmpty()) {
      return;
    }
    for (SignedProposal signed : block.listProposals()) {
      Pending pending = byId.get(signed.id());
      if (pending != null) {
        lastOpened.add(pending.proposal);
        pending.queue.countOpened(replica.getNowMs());
        pending.queue.noteOpenedSentMs(pending.inFlightMs);
        remove(pending);
      }
    }
    dropRefused();
    scheduleSend();
  }

  /** Proposals that the ledger refuses would otherwise hold up their member's later ones. */
  private void dropRefused() {
    for (MemberQueue queue : queuesByMember.values()) {
      while (queue.size() > 0) {
        Optional<Rejection> rejection = checkProposal(queue.getOldest().proposal);
        if (rejection.isEmpty()) {
          break;
        }
        drop(queue.getOldest(), rejection.get());
      }
    }
  }

  void dropAll(Rejection rejection) {
    for (MemberQueue queue : queuesByMember.values()) {
      while (queue.size() > 0) {
        drop(queue.getOldest(), rejection);
      }
    }
  }

  private void drop(Pending pending, Rejection rejection) {
    remove(pending);
    if (rejection.code() != Rejection.Code.DUPLICATE) {
      onDropped.accept(pending.proposal.id(), rejection);
    }
  }

  private void remove(Pending pending) {
    byId.remove(pending.proposal.id());
    pending.queue.remove(pending);
    byteCount -= ProposalPool.estimateByteCount(pending.proposal);
  }

  void onEpochStarted() {
    byId.values().forEach(pending -> pending.sentWindow = -1);
  }

  /** Sends again what a full pool or a broken connection may have dropped. */
  void runMaintenance() {
    long nowMs = replica.getNowMs();
    queuesByMember.values().removeIf(queue -> queue.isIdle(nowMs));
    dropRefused();
    for (MemberQueue queue : queuesByMember.values()) {
      for (Pending pending : queue.getInFlight(getNodeCount(), nowMs)) {
        if (pending.sentWindow >= 0
            && nowMs - pending.sentMs >= Outbox.computeResendDelayMs(pending.resendCount)
            && !queue.isInServedBacklog(pending, nowMs - Tuning.SUBMISSION_RESEND_MS)) {
          pending.resendCount++;
          pending.sentWindow = -1;
        }
      }
    }
    scheduleSend();
  }

  /** The first proposal after a pause leaves at once, and those that follow it share a message. */
  private void scheduleSend() {
    if (!isSendScheduled && !byId.isEmpty()) {
      isSendScheduled = true;
      replica
          .host()
          .schedule(
              Math.max(0, lastSendMs + Tuning.SUBMISSION_LINGER_MS - replica.getNowMs()),
              () -> {
                isSendScheduled = false;
                sendDueProposals();
              });
    }
  }

  /** Sends each proposal in flight that the tip lacks to the target leaders that lack it. */
  void sendDueProposals() {
    long nowMs = replica.getNowMs();
    LeaderTargets targets = router.get().getTargets();
    Supplier<LedgerState> tip = Suppliers.memoize(router.get()::getTipState);
    Map<Long, List<SignedProposal>> dueBySentWindow = new TreeMap<>();
    selectionNumber++;
    List<Pending> inFlight =
        InFlightProposals.selectProposals(queuesByMember.values(), getNodeCount(), nowMs);
    for (Pending pending : inFlight) {
      if (pending.selectionNumber < selectionNumber - 1) {
        pending.queue.onEnteredFlight(pending, inFlight.size(), nowMs);
      }
      pending.selectionNumber = selectionNumber;
      if (targets.hasLeaderAfter(pending.sentWindow)
          && !tip.get().containsProposal(pending.proposal)) {
        dueBySentWindow
            .computeIfAbsent(pending.sentWindow, _ -> new ArrayList<>())
            .add(pending.proposal);
        pending.sentWindow = targets.lastWindow();
        pending.sentMs = nowMs;
        lastSendMs = nowMs;
      }
    }
    dueBySentWindow.forEach(
        (sentWindow, due) -> {
          for (List<SignedProposal> chunk : splitIntoMessages(due)) {
            router.get().submitToLeaders(sentWindow, Inputs.ofProposals(chunk));
          }
        });
  }

  private int getNodeCount() {
    return replica.getFinalizedState().epoch().snapshot().nodeCount();
  }

  private static List<List<SignedProposal>> splitIntoMessages(List<SignedProposal> proposals) {
    List<List<SignedProposal>> messages = new ArrayList<>();
    int messageByteCount = 0;
    for (SignedProposal signed : proposals) {
      messageByteCount += signed.byteCount();
      if (messages.isEmpty()
          || messages.getLast().size() == MAX_PROPOSALS_PER_MESSAGE
          || messageByteCount > MAX_PROPOSAL_BYTES_PER_MESSAGE) {
        messages.add(new ArrayList<>());
        messageByteCount = signed.byteCount();
      }
      messages.getLast().add(signed);
    }
    return messages;
  }

  /** Returns the proposals that have been in flight since before {@code timeMs}, oldest first. */
  Stream<SignedProposal> streamOverdue(long timeMs) {
    return streamAccepted(timeMs)
        .filter(pending -> isInFlight(pending) && pending.inFlightMs < timeMs)
        .sorted(Comparator.comparingLong(pending -> pending.inFlightMs))
        .map(pending -> pending.proposal);
  }

  /** Returns the proposals from before {@code timeMs} that wait for their turn to be sent. */
  Stream<SignedProposal> streamUnsent(long timeMs) {
    return streamAccepted(timeMs)
        .filter(pending -> !isInFlight(pending))
        .map(pending -> pending.proposal);
  }

  private Stream<Pending> streamAccepted(long timeMs) {
    return queuesByMember.values().stream()
        .flatMap(queue -> queue.streamAll().takeWhile(pending -> pending.acceptedMs < timeMs));
  }

  private boolean isInFlight(Pending pending) {
    return pending.selectionNumber == selectionNumber;
  }
}
