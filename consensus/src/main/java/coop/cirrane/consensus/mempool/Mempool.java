package coop.cirrane.consensus.mempool;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.pacing.LeaderTargets;
import coop.cirrane.consensus.protocol.OffenseKey;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The submissions that wait for this node's blocks. Senders take turns, so that one that floods
 * delays only its own proposals. A dropped submission is resent by the node that accepted it.
 */
public final class Mempool {
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final int PROPOSAL_OVERHEAD_BYTES = 512;

  /** A backlog in larger blocks takes so long to relay that nodes time out and fetch them. */
  private static final int MAX_BLOCK_PROPOSAL_COUNT = 1_280;

  private static final int MAX_READY_COUNT = MAX_BLOCK_PROPOSAL_COUNT;
  private static final int VERIFICATION_CHUNK_SIZE = 256;

  /** A result waits for the replica thread, so the worker needs another chunk meanwhile. */
  private static final int MAX_PENDING_CHUNK_COUNT = 3;

  private static final int TURN_SIZE = 32;
  private static final int MAX_OTHER_ITEM_COUNT = 1_024;

  private final EpochContext context;

  private final BlockTree tree;
  private final Runnable onWork;
  private final LinkedHashMap<Integer, SenderQueue> queuesBySender = new LinkedHashMap<>();
  private final LinkedHashMap<Digest, SignedProposal> readyProposals = new LinkedHashMap<>();
  private final Map<Digest, Withdrawal> withdrawals = new LinkedHashMap<>();
  private final Map<OffenseKey, Evidence> evidence = new LinkedHashMap<>();
  private final Map<Integer, Rejoin> rejoinsByNode = new LinkedHashMap<>();
  private long queuedByteCount;
  private int pendingChunkCount;
  private boolean hasUncheckedProposals;

  public Mempool(EpochContext context, BlockTree tree, Runnable onWork) {
    this.context = context;

    this.tree = tree;
    this.onWork = onWork;
  }

  public boolean hasProposals() {
    return !readyProposals.isEmpty();
  }

  /** Returns whether the next block may get a proposal whose signature check is deferred. */
  public boolean hasUncheckedProposals() {
    return hasUncheckedProposals;
  }

  public boolean hasOtherItems() {
    return !withdrawals.isEmpty() || !evidence.isEmpty() || !rejoinsByNode.isEmpty();
  }

  void addProposals(int senderIndex, List<SignedProposal> proposals) {
    for (SignedProposal proposal : proposals) {
      SenderQueue queue = queuesBySender.computeIfAbsent(senderIndex, _ -> new SenderQueue());
      boolean isWithinShare = queue.byteCount < MAX_QUEUED_BYTES / context.getNodeCount();
      boolean hasSpace =
          queuedByteCount < MAX_QUEUED_BYTES && queue.byteCount < MAX_QUEUED_BYTES / 4;
      if ((isWithinShare || hasSpace) && queue.add(proposal)) {
        addBytes(queue, estimateByteCount(proposal));
      }
    }
    verifyNextChunk();
  }

  void addWithdrawals(int senderIndex, List<Withdrawal> items, LedgerState tip) {
    Digest ledgerId = context.epoch.genesis().ledgerId();
    addVerified(
        senderIndex,
        items,
        withdrawals,
        Withdrawal::proposalId,
        item -> tip.checkWithdrawal(item).isEmpty(),
        item -> item.verify(context.replica.scheme(), ledgerId));
  }

  public void addEvidence(int senderIndex, List<Evidence> items, LedgerState tip) {
    ReplicaContext replica = context.replica;
    addVerified(
        senderIndex,
        items,
        evidence,
        OffenseKey::fromEvidence,
        item -> item.epoch() <= context.getEpochNumber() && tip.isNewEvidence(item),
        item ->
            replica
                .ledger()
                .findEpoch(item.epoch())
                .filter(epoch -> item.verify(replica.scheme(), epoch))
                .isPresent());
  }

  /** Requires a verified record. */
  void addRejoin(Rejoin rejoin) {
    rejoinsByNode.put(rejoin.nodeIndex(), rejoin);
    onWork.run();
  }

  private <K, T> void addVerified(
      int senderIndex,
      List<T> items,
      Map<K, T> pool,
      Function<T, K> getKey,
      Predicate<T> isUseful,
      Predicate<T> isValid) {
    for (T item : items) {
      if (pool.size() < MAX_OTHER_ITEM_COUNT
          && !pool.containsKey(getKey.apply(item))
          && isUseful.test(item)) {
        if (!isValid.test(item)) {
          context.ignoreNode(senderIndex, "invalid signature in a submission");
          return;
        }
        pool.put(getKey.apply(item), item);
        onWork.run();
      }
    }
  }

  /**
   * Moves withdrawals, evidence and rejoin records into a block, and returns whether it took any.
   */
  public boolean takeOtherItems(BlockBuilder builder) {
    int count = takeItems(evidence.values(), Limits.MAX_EVIDENCE_PER_BLOCK, builder::addEvidence);
    count += takeItems(rejoinsByNode.values(), Limits.MAX_REJOINS_PER_BLOCK, builder::addRejoin);
    count +=
        takeItems(withdrawals.values(), Limits.MAX_WITHDRAWALS_PER_BLOCK, builder::addWithdrawal);
    return count > 0;
  }

  private static <T> int takeItems(Collection<T> pool, int maxCount, Predicate<T> addToBlock) {
    int count = 0;
    for (Iterator<T> items = pool.iterator(); items.hasNext() && count < maxCount; items.remove()) {
      count += addToBlock.test(items.next()) ? 1 : 0;
    }
    return count;
  }

  /**
   * Moves proposals into a block, and returns whether they need it: it opens one, or its time makes
   * the refusal of a late one final.
   */
  public boolean takeProposals(BlockBuilder builder, LedgerState parent, long timestampMs) {
    int count = 0;
    boolean hasLateProposal = false;
    while (!readyProposals.isEmpty()
        && !builder.isBatchFull()
        && count < MAX_BLOCK_PROPOSAL_COUNT) {
      SignedProposal proposal = readyProposals.pollFirstEntry().getValue();
      long deadlineMs = proposal.proposal().deadlineMs();
      hasLateProposal |=
          deadlineMs < timestampMs && parent.checkProposal(proposal, deadlineMs).isEmpty();
      count += builder.addProposal(proposal) ? 1 : 0;
    }
    hasUncheckedProposals &= !readyProposals.isEmpty();
    verifyNextChunk();
    return count > 0 || hasLateProposal;
  }

  public void clear() {
    queuesBySender.clear();
    queuedByteCount = 0;
    readyProposals.clear();
    withdrawals.clear();
    evidence.clear();
    rejoinsByNode.clear();
  }

  /**
   * The next leader waits for the current one's last block, which opens most of what both were
   * sent.
   */
  public void verifyNextChunk() {
    if (pendingChunkCount == MAX_PENDING_CHUNK_COUNT
        || queuesBySender.isEmpty()
        || readyProposals.size() >= MAX_READY_COUNT
        || !LeaderTargets.isNextBlockOwn(context, tree)) {
      return;
    }
    LedgerState tip = tree.getTipState();
    Map<Integer, List<SignedProposal>> chunk = new LinkedHashMap<>();
    for (int count = 0; count < VERIFICATION_CHUNK_SIZE && !queuesBySender.isEmpty(); ) {
      Map.Entry<Integer, SenderQueue> turn = queuesBySender.pollFirstEntry();
      SenderQueue queue = turn.getValue();
      List<SignedProposal> taken = chunk.computeIfAbsent(turn.getKey(), _ -> new ArrayList<>());
      for (int turnCount = 0; turnCount < TURN_SIZE && !queue.isEmpty(); turnCount++, count++) {
        SignedProposal proposal = queue.removeNext();
        addBytes(queue, -estimateByteCount(proposal));
        if (!readyProposals.containsKey(proposal.id())
            && !context.isIgnored(turn.getKey())
            && !tip.containsProposal(proposal)) {
          taken.add(proposal);
        }
      }
      if (!queue.isEmpty()) {
        queuesBySender.put(turn.getKey(), queue);
      }
    }
    if (context.verificationOrder.isCheckDeferred()) {
      hasUncheckedProposals = true;
      markReady(chunk);
      return;
    }
    pendingChunkCount++;
    context.offload(
        () -> findInvalidSenders(chunk),
        invalidSenders -> {
          pendingChunkCount--;
          invalidSenders.forEach(
              senderIndex -> context.ignoreNode(senderIndex, "invalid signature on a proposal"));
          chunk.keySet().removeAll(invalidSenders);
          markReady(chunk);
        });
  }

  private void markReady(Map<Integer, List<SignedProposal>> chunk) {
    for (SignedProposal proposal : Iterables.concat(chunk.values())) {
      readyProposals.putIfAbsent(proposal.id(), proposal);
    }
    verifyNextChunk();
    onWork.run();
  }

  /** This node verified its own submissions when it accepted them. */
  private Set<Integer> findInvalidSenders(Map<Integer, List<SignedProposal>> chunk) {
    Set<Integer> invalidSenders = new LinkedHashSet<>();
    chunk.forEach(
        (senderIndex, proposals) -> {
          if (senderIndex != context.selfIndex
              && !SignedProposal.verifyAll(
                  context.replica.scheme(), context.epoch.genesis().ledgerId(), proposals)) {
            invalidSenders.add(senderIndex);
          }
        });
    return invalidSenders;
  }

  private void addBytes(SenderQueue queue, long byteCount) {
    queue.byteCount += byteCount;
    queuedByteCount += byteCount;
  }

  /** Approximates the memory that a proposal holds. */
  static int estimateByteCount(SignedProposal proposal) {
    return PROPOSAL_OVERHEAD_BYTES + proposal.proposal().valueByteCount();
  }
}
