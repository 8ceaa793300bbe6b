package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.collect.FairQueue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The proposals that wait for this node's blocks. Members take turns in each block, so one that
 * floods delays only its own proposals. Every second turn goes to the oldest overdue one, so that a
 * backlog which a node accepted before an overload drains in time. A dropped proposal is resent by
 * the node that accepted it. See journal/fair-admission.md.
 */
public final class ProposalPool {
  /**
   * The limit of an accepting node's queue, and in a leader's pool both of the senders' reserves
   * and of their excess.
   */
  static final long MAX_QUEUED_BYTES = 16 << 20;

  private static final int PROPOSAL_OVERHEAD_BYTES = 512;

  /** About 16 proposals, by {@link #estimateByteCount}. */
  private static final int MIN_STAGED_BYTES = 12 << 10;

  /** Among few members, a busy one has more than a third of an ordinary load. */
  private static final double MAX_RATIO_TO_MEAN_MEMBER = 4;

  /** A proposal that has waited this long has missed a block, and gets extra turns. */
  private static final long OVERDUE_WAIT_MS = 250;

  /** Leaves the other half of a body to ballots. */
  private static final int MAX_SELECTED_BYTES = Limits.MAX_BODY_BYTES / 2;

  /**
   * A late proposal and a request for a recent head cost no quota, so the empty block for them
   * follows another empty block only after this time.
   */
  public static final long EMPTY_BLOCK_INTERVAL_MS = 5_000;

  /** A proposal whose signature is unchecked, so its member is only the sender's claim. */
  private record Received(int senderIndex, SignedProposal proposal, long arrivalMs) {
    long getDeadlineMs() {
      return proposal.proposal().deadlineMs();
    }

    String getMemberId() {
      return proposal.proposal().memberId();
    }

    /** Ignores the signature, so that a sender cannot queue one proposal under many. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Received received
          && senderIndex == received.senderIndex
          && proposal.id().equals(received.proposal.id());
    }

    @Override
    public int hashCode() {
      return proposal.id().hashCode();
    }
  }

  private final EpochContext context;
  private final Runnable onWork;

  private final OpeningWindow window;
  private final int minMemberShare;

  /** What one member may take of a block, relative to all others together. */
  private final double maxShareRatio;

  /**
   * In the order of the members' turns. The nodes that sent one member's proposals take turns too.
   */
  private final SequencedMap<String, FairQueue<Integer, Received>> queuesByMember =
      new LinkedHashMap<>();

  private final long[] receivedByteCounts;

  /**
   * By sender, its late proposal with the latest deadline. A block for it serves the others too.
   */
  private final Map<Integer, Received> lateBySender = new TreeMap<>();

  private long receivedByteCount;

  /** What each sender may queue whatever the others do. */
  private final long reservedByteCount;

  /** What all senders have queued beyond their reserves. */
  private long excessByteCount;

  /**
   * By sender, the one proposal that it has marked, in the order of the marks. A full pool may have
   * dropped it from the queues.
   */
  private final SequencedMap<Integer, Received> markedBySender = new LinkedHashMap<>();

  /** The verified proposals that have left the queues for the next block. */
  private final List<Received> staged = new ArrayList<>();

  private final Map<String, Integer> stagedSharesByMember = new HashMap<>();
  private long stagedByteCount;

  /** How many of {@link #staged} a started block has been offered. */
  private int offeredCount;

  private boolean isEmptyBlockRequested;

  ProposalPool(EpochContext context, BlockTree tree, Runnable onWork) {
    window = new OpeningWindow(tree, context.replica.config().blockIntervalMs());
    int memberCount = context.epoch.snapshot().members().size();
    maxShareRatio = Math.max(0.5, MAX_RATIO_TO_MEAN_MEMBER / Math.max(1, memberCount - 1));
    minMemberShare =
        Math.clamp(
            2 * Tuning.MIN_OPENING_WINDOW / memberCount,
            Tuning.MEMBER_PROPOSALS_PER_BLOCK / 2,
            Tuning.MEMBER_PROPOSALS_PER_BLOCK);
    this.context = context;
    this.onWork = onWork;
    receivedByteCounts = new long[context.getNodeCount()];
    reservedByteCount = MAX_QUEUED_BYTES / context.getNodeCount();
  }

  void onCommitted(Block block) {
    window.onCommitted(block, context.getNowMs());
    isEmptyBlockRequested = false;
  }

  public void requestEmptyBlock() {
    isEmptyBlockRequested = true;
    onWork.run();
  }

  /** Returns whether a node has asked for a child of {@code parent}, and the limit allows one. */
  public boolean isEmptyBlockDue(LedgerState parent, long timestampMs) {
    return isEmptyBlockRequested && allowsEmptyBlock(parent, timestampMs);
  }

  /** Returns whether the limit allows an empty child of {@code tip} by every honest clock. */
  public boolean isEmptyBlockExpected(LedgerState tip) {
    return context.replica.host().getWallTimeMs() - Tuning.MAX_CLOCK_SKEW_MS - tip.timestampMs()
        >= EMPTY_BLOCK_INTERVAL_MS;
  }

  public boolean hasProposals() {
    return !queuesByMember.isEmpty()
        || !markedBySender.isEmpty()
        || !staged.isEmpty()
        || (!lateBySender.isEmpty()
            && allowsEmptyBlock(
                context.replica.getFinalizedState(), context.replica.host().getWallTimeMs()));
  }

  void addProposals(int senderIndex, List<SignedProposal> proposals) {
    long wallTimeMs = context.replica.host().getWallTimeMs();
    long nowMs = context.getNowMs();
    for (SignedProposal signed : proposals) {
      if (signed.proposal().deadlineMs() < wallTimeMs) {
        addLateProposal(new Received(senderIndex, signed, nowMs));
        continue;
      }
      String memberId = signed.proposal().memberId();
      long senderByteCount = receivedByteCounts[senderIndex];
      boolean hasSpace =
          excessByteCount < MAX_QUEUED_BYTES && senderByteCount < MAX_QUEUED_BYTES / 4;
      if ((senderByteCount < reservedByteCount || hasSpace)
          && context.epoch.snapshot().findMember(memberId).isPresent()) {
        enqueue(new Received(senderIndex, signed, nowMs));
      }
    }
    if (hasProposals()) {
      onWork.run();
    }
  }

  /** Moves a proposal of the sender ahead of all unmarked ones, in place of its earlier mark. */
  public void markProposal(int senderIndex, SignedProposal signed) {
    if (signed.proposal().deadlineMs() >= context.replica.host().getWallTimeMs()
        && context.epoch.snapshot().findMember(signed.proposal().memberId()).isPresent()) {
      markedBySender.put(senderIndex, new Received(senderIndex, signed, context.getNowMs()));
    }
  }

  private void addLateProposal(Received late) {
    lateBySender.merge(
        late.senderIndex(),
        late,
        BinaryOperator.maxBy(Comparator.comparingLong(Received::getDeadlineMs)));
  }

  private void enqueue(Received received) {
    if (queuesByMember
        .computeIfAbsent(received.getMemberId(), _ -> new FairQueue<>(LinkedHashSet::new))
        .add(received.senderIndex(), received)) {
      addReceivedBytes(received.senderIndex(), estimateByteCount(received.proposal()));
    }
  }

  /**
   * Selects and verifies proposals for a child of {@code parent} ahead of its build, if enough wait
   * to share the cost of a list.
   */
  public void stageProposals(LedgerState parent) {
    if (receivedByteCount >= MIN_STAGED_BYTES) {
      stageProposals(parent, context.replica.getBlockTimeMs(parent));
    }
  }

  /** Checks the signatures here, since a worker's result would wait behind the leader's work. */
  private void stageProposals(LedgerState parent, long timestampMs) {
    List<Received> selected = selectProposals(parent, timestampMs);
    ignoreInvalidSenders(selected);
    selected.removeIf(received -> context.isIgnored(received.senderIndex()));
    staged.addAll(selected);
  }

  /**
   * Moves proposals into a block, and returns whether they need it: it opens one, or its time makes
   * the refusal of a late one final.
   */
  public boolean takeProposals(
      EngineBuilder builder, long timestampMs, Consumer<SignedProposal> beforeOffer) {
    LedgerState parent = builder.parent();
    if (!builder.isBatchFull()) {
      stageProposals(parent, timestampMs);
    } else if (offeredCount == 0) {
      return false;
    }
    boolean needsBlock = offerStagedProposals(builder, timestampMs, beforeOffer);
    clearStaged();
    return needsBlock || takeLateProposals(parent, timestampMs);
  }

  public boolean hasStagedProposals() {
    return offeredCount < staged.size();
  }

  /**
   * Offers a block the proposals that have been staged since the last call, and returns whether it
   * took one. {@link #takeProposals} or {@link #restoreOfferedProposals} must follow.
   */
  public boolean offerStagedProposals(
      EngineBuilder builder, long timestampMs, Consumer<SignedProposal> beforeOffer) {
    boolean isTaken = false;
    while (hasStagedProposals()) {
      Received received = staged.get(offeredCount++);
      if (received.getDeadlineMs() < timestampMs) {
        addLateProposal(received);
      } else if (builder.isBatchFull()) {
        enqueue(received);
      } else {
        beforeOffer.accept(received.proposal());
        isTaken |= builder.addProposal(received.proposal());
      }
    }
    return isTaken;
  }

  /** Keeps the offered proposals for the next block, because theirs will not be built. */
  public void restoreOfferedProposals() {
    offeredCount = 0;
  }

  /**
   * Starts a child of {@code tip} that is never built, and whose time no honest leader's precedes.
   * Returns empty if a leader's clock may have passed a deadline, and no empty block is due for it.
   */
  public Optional<EngineBuilder> startTrialBlock(LedgerState tip, List<SignedProposal> proposals) {
    long wallTimeMs = context.replica.host().getWallTimeMs();
    long timestampMs = wallTimeMs - Tuning.MAX_CLOCK_SKEW_MS;

    for (SignedProposal signed : proposals) {
      long deadlineMs = signed.proposal().deadlineMs();
      if (!isEmptyBlockExpected(tip) && deadlineMs < wallTimeMs + Tuning.MAX_CLOCK_SKEW_MS) {
        return Optional.empty();
      }
      timestampMs = Math.min(timestampMs, deadlineMs);
    }
    return Optional.of(
        (EngineBuilder)
            context
                .replica
                .ledger()
                .startBlock(
                    tip,
                    tip.view() + 1,
                    Math.max(0, context.selfIndex),
                    Math.max(tip.timestampMs(), timestampMs)));
  }

  private void clearStaged() {
    staged.clear();
    offeredCount = 0;
    stagedSharesByMember.clear();
    stagedByteCount = 0;
  }

  /** Returns whether a child of {@code parent} should make the refusal of a late proposal final. */
  private boolean takeLateProposals(LedgerState parent, long timestampMs) {
    lateBySender.values().removeIf(late -> late.getDeadlineMs() < parent.timestampMs());
    if (lateBySender.isEmpty() || !allowsEmptyBlock(parent, timestampMs)) {
      return false;
    }
    List<Received> candidates =
        lateBySender.values().stream()
            .filter(late -> !context.isIgnored(late.senderIndex()))
            .filter(late -> parent.checkProposal(late.proposal(), late.getDeadlineMs()).isEmpty())
            .toList();
    lateBySender.clear();
    ignoreInvalidSenders(candidates);
    return candidates.stream().anyMatch(late -> !context.isIgnored(late.senderIndex()));
  }

  private boolean allowsEmptyBlock(LedgerState parent, long timestampMs) {
    return timestampMs - parent.timestampMs() >= EMPTY_BLOCK_INTERVAL_MS
        || context
            .replica
            .ledger()
            .findLatestHead()
            .map(Head::header)
            .filter(header -> header.height() == parent.height())
            .filter(header -> !header.bodyHash().equals(Block.EMPTY_BODY_HASH))
            .isPresent();
  }

  /** Removes further proposals for the next block from the queues, within the window's limits. */
  private List<Received> selectProposals(LedgerState parent, long timestampMs) {
    List<Received> selected = new ArrayList<>();
    Map<String, FairQueue<Integer, Received>> servedQueues = new LinkedHashMap<>();
    OpeningWindow.Allowance allowance = window.computeAllowance(parent);
    // The oldest of each member and sender. A regular turn may have taken one since.
    Queue<Received> overdue = new PriorityQueue<>(Comparator.comparingLong(Received::arrivalMs));
    queuesByMember.values().stream()
        .flatMap(FairQueue::streamOldest)
        .filter(this::isOverdue)
        .forEach(overdue::add);
    while (!(queuesByMember.isEmpty() && markedBySender.isEmpty())
        && staged.size() + selected.size() < allowance.maxCount()
        && stagedByteCount < MAX_SELECTED_BYTES) {
      int takenCount = staged.size() + selected.size();
      // Marks share these turns with the overdue proposals, so equal turns keep half of a block.
      boolean isPriorityTurn = takenCount % 2 == 0;
      Received oldest = isPriorityTurn ? overdue.peek() : null;
      Received received;
      if (!markedBySender.isEmpty() && (isPriorityTurn || queuesByMember.isEmpty())) {
        received = removeMarked(servedQueues);
      } else if (oldest != null && isWithinShare(oldest.getMemberId(), takenCount, allowance)) {
        String memberId = oldest.getMemberId();
        received =
            removeOldest(
                queuesByMember.containsKey(memberId) ? queuesByMember : servedQueues, overdue);
      } else {
        var turn = queuesByMember.pollFirstEntry();
        if (!isWithinShare(turn.getKey(), takenCount, allowance)) {
          servedQueues.put(turn.getKey(), turn.getValue());
          continue;
        }
        received = turn.getValue().removeTurn(1).getFirst();
        onDequeued(received);
        if (!turn.getValue().isEmpty()) {
          queuesByMember.put(turn.getKey(), turn.getValue());
        }
      }
      if (received == null) {
        continue;
      }
      SignedProposal signed = received.proposal();
      if (received.getDeadlineMs() < timestampMs) {
        addLateProposal(received);
      } else if (!context.isIgnored(received.senderIndex()) && !parent.containsProposal(signed)) {
        selected.add(received);
        stagedSharesByMember.merge(received.getMemberId(), computeShareCost(signed), Integer::sum);
        stagedByteCount += signed.proposal().byteCount();
      }
    }
    queuesByMember.putAll(servedQueues);
    return selected;
  }

  /** Removes the oldest mark, and its proposal if that is queued. No share limits it. */
  private Received removeMarked(Map<String, FairQueue<Integer, Received>> servedQueues) {
    Received marked = markedBySender.pollFirstEntry().getValue();
    String memberId = marked.getMemberId();
    var queues = queuesByMember.containsKey(memberId) ? queuesByMember : servedQueues;
    FairQueue<Integer, Received> queue = queues.get(memberId);
    if (queue != null && queue.remove(marked.senderIndex(), marked)) {
      onDequeued(marked);
      if (queue.isEmpty()) {
        queues.remove(memberId);
      }
    }
    return marked;
  }

  private void onDequeued(Received received) {
    addReceivedBytes(received.senderIndex(), -estimateByteCount(received.proposal()));
    markedBySender.remove(received.senderIndex(), received);
  }

  private boolean isWithinShare(
      String memberId, int takenCount, OpeningWindow.Allowance allowance) {
    int share = stagedSharesByMember.getOrDefault(memberId, 0);
    return Math.max(share, takenCount) < allowance.spareCount()
        || share < Math.max(minMemberShare, (takenCount - share) * maxShareRatio);
  }

  /** Removes the next proposal of the member and sender at the head of {@code overdue}, if any. */
  private @Nullable Received removeOldest(
      Map<String, FairQueue<Integer, Received>> queues, Queue<Received> overdue) {
    Received head = overdue.remove();
    FairQueue<Integer, Received> queue = queues.get(head.getMemberId());
    Received oldest = queue == null ? null : queue.findOldest(head.senderIndex()).orElse(null);
    if (queue != null && oldest != null) {
      queue.remove(head.senderIndex(), oldest);
      onDequeued(oldest);
      queue.findOldest(head.senderIndex()).filter(this::isOverdue).ifPresent(overdue::add);
      if (queue.isEmpty()) {
        queues.remove(head.getMemberId());
      }
    }
    return oldest;
  }

  private boolean isOverdue(Received received) {
    return context.getNowMs() - received.arrivalMs() >= OVERDUE_WAIT_MS;
  }

  /** A large proposal takes the share of several small ones. */
  public static int computeShareCost(SignedProposal signed) {
    return 1 + signed.proposal().byteCount() / Tuning.VALUE_BYTES_PER_SHARE;
  }

  void clear() {
    queuesByMember.clear();
    markedBySender.clear();
    clearStaged();
    Arrays.fill(receivedByteCounts, 0);
    lateBySender.clear();
    receivedByteCount = 0;
    excessByteCount = 0;
    isEmptyBlockRequested = false;
  }

  /** This node verified its own submissions when it accepted them. */
  private void ignoreInvalidSenders(List<Received> selected) {
    List<Received> unverified =
        selected.stream().filter(received -> received.senderIndex() != context.selfIndex).toList();
    if (!verifyAll(unverified)) {
      unverified.stream()
          .collect(Collectors.groupingBy(Received::senderIndex, TreeMap::new, Collectors.toList()))
          .forEach(
              (senderIndex, sent) -> {
                if (!verifyAll(sent)) {
                  context.ignoreNode(senderIndex, "invalid signature on a proposal");
                }
              });
    }
  }

  private boolean verifyAll(List<Received> proposals) {
    return SignedProposal.verifyAll(
        context.replica.scheme(),
        context.epoch.genesis().ledgerId(),
        proposals.stream().map(Received::proposal).toList());
  }

  private void addReceivedBytes(int senderIndex, long byteCount) {
    excessByteCount -= Math.max(0, receivedByteCounts[senderIndex] - reservedByteCount);
    receivedByteCounts[senderIndex] += byteCount;
    excessByteCount += Math.max(0, receivedByteCounts[senderIndex] - reservedByteCount);
    receivedByteCount += byteCount;
  }

  /** Approximates the memory that a proposal holds. */
  static int estimateByteCount(SignedProposal signed) {
    return PROPOSAL_OVERHEAD_BYTES + signed.proposal().byteCount();
  }
}
