package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.collect.FairQueue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.OffenseKey;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The submissions that wait for this node's blocks. It checks every signature before a block takes
 * the input, so a forged one ends no window; this node ignores its sender from then on.
 */
public final class Mempool {
  private static final int MAX_OTHER_ITEM_COUNT = 1_024;

  /** What a sender may add to full pools, so that no other sender can shut it out. */
  private static final int RESERVED_ITEM_COUNT = 4;

  public final ProposalPool proposals;
  public final FencePool fences;
  final RejoinLimiter rejoinLimiter;

  private final EpochContext context;
  private final BlockTree tree;
  private final Predicate<Evidence> verifyEvidence;
  private final Runnable onWork;

  /** By sender, the withdrawals and evidence added since the last block. */
  private final int[] addedCounts;

  private final Map<Digest, Withdrawal> withdrawals = new LinkedHashMap<>();

  /** Those of {@link #withdrawals} that an earlier block had no space for, by member key. */
  private FairQueue<Ed25519PublicKey, Withdrawal> deferredWithdrawals =
      new FairQueue<>(ArrayDeque::new);

  private final Set<Digest> deferredIds = new HashSet<>();
  private final Map<OffenseKey, Evidence> evidence = new LinkedHashMap<>();
  private final Map<Integer, Rejoin> rejoinsByNode = new LinkedHashMap<>();

  public Mempool(
      EpochContext context,
      BlockTree tree,
      LongSupplier getBatchIntervalMs,
      Predicate<Evidence> verifyEvidence,
      Runnable onWork,
      Consumer<List<SignedProposal>> onStaged) {
    this.context = context;
    this.tree = tree;
    this.verifyEvidence = verifyEvidence;
    this.onWork = onWork;
    addedCounts = new int[context.getNodeCount()];
    proposals = new ProposalPool(context, tree, getBatchIntervalMs, onWork, onStaged);
    fences = new FencePool(context);
    rejoinLimiter = new RejoinLimiter(context, tree);
  }

  /** Returns whether every honest leader adds a block for the record. */
  public boolean isRejoinExpected(Rejoin rejoin) {
    return rejoinLimiter.isExpected(rejoin);
  }

  public boolean hasOtherItems() {
    return !withdrawals.isEmpty()
        || !evidence.isEmpty()
        || rejoinsByNode.values().stream().anyMatch(rejoinLimiter::isWork);
  }

  /** Returns whether this node leads soon enough to hold inputs for its blocks. */
  public boolean isAccepting() {
    return context.leadsWithin(tree.getCurrentWindow(), Tuning.UPCOMING_WINDOW_COUNT);
  }

  public void addInputs(
      int senderIndex,
      List<SignedProposal> newProposals,
      List<Withdrawal> newWithdrawals,
      List<Evidence> newEvidence) {
    proposals.addProposals(senderIndex, newProposals);
    if (!newWithdrawals.isEmpty() || !newEvidence.isEmpty()) {
      LedgerState tip = tree.getTipState();
      addWithdrawals(senderIndex, newWithdrawals, tip);
      addEvidence(senderIndex, newEvidence, tip);
    }
  }

  private void addWithdrawals(int senderIndex, List<Withdrawal> items, LedgerState tip) {
    Digest ledgerId = context.epoch.genesis().ledgerId();
    addVerified(
        senderIndex,
        items,
        withdrawals,
        Withdrawal::proposalId,
        item -> tip.checkWithdrawal(item).isEmpty(),
        item -> item.verify(context.replica.scheme(), ledgerId));
  }

  private void addEvidence(int senderIndex, List<Evidence> items, LedgerState tip) {
    addVerified(
        senderIndex,
        items,
        evidence,
        item -> OffenseKey.fromEvidence(item, tip),
        item -> item.epoch() <= context.getEpochNumber() && tip.isNewEvidence(item),
        verifyEvidence);
  }

  public void addRejoins(int senderIndex, List<Rejoin> rejoins) {
    for (Rejoin rejoin : rejoins) {
      if (!rejoinLimiter.isObsolete(rejoin)) {
        if (!rejoin.verify(context.replica.scheme(), context.epoch)) {
          context.ignoreNode(senderIndex, "invalid signature on a rejoin record");
          return;
        }
        rejoinsByNode.put(rejoin.nodeIndex(), rejoin);
        onWork.run();
      }
    }
  }

  private <K, T> void addVerified(
      int senderIndex,
      List<T> items,
      Map<K, T> pool,
      Function<T, K> getKey,
      Predicate<T> isUseful,
      Predicate<T> isValid) {
    for (T item : items) {
      int maxCount =
          MAX_OTHER_ITEM_COUNT
              + (addedCounts[senderIndex] < RESERVED_ITEM_COUNT
                  ? RESERVED_ITEM_COUNT * addedCounts.length
                  : 0);
      if (pool.size() < maxCount && !pool.containsKey(getKey.apply(item)) && isUseful.test(item)) {
        if (!isValid.test(item)) {
          context.ignoreNode(senderIndex, "invalid signature in a submission");
          return;
        }
        pool.put(getKey.apply(item), item);
        addedCounts[senderIndex]++;
        onWork.run();
      }
    }
  }

  /**
   * Moves withdrawals, evidence and rejoin records into a block, and returns whether they need it.
   */
  public boolean takeOtherItems(BlockBuilder builder, LedgerState parent) {
    Arrays.fill(addedCounts, 0);
    int count = takeItems(evidence.values(), Limits.MAX_EVIDENCE_PER_BLOCK, builder::addEvidence);
    count +=
        takeItems(
            rejoinsByNode.values(),
            Limits.MAX_REJOINS_PER_BLOCK,
            rejoin -> builder.addRejoin(rejoin) && rejoinLimiter.isWork(rejoin));
    return count + takeWithdrawals(builder, parent) > 0;
  }

  /** Each offer searches the open proposals, so it offers deferred ones only until one fails. */
  private int takeWithdrawals(BlockBuilder builder, LedgerState parent) {
    Iterator<Withdrawal> newItems =
        withdrawals.values().stream()
            .filter(item -> !deferredIds.contains(item.proposalId()))
            .toList()
            .iterator();
    int count = 0;
    boolean hasSpace = true;
    while (count < Limits.MAX_WITHDRAWALS_PER_BLOCK) {
      Withdrawal item;
      if (hasSpace && !deferredWithdrawals.isEmpty()) {
        item = deferredWithdrawals.removeTurn(1).getFirst();
      } else if (newItems.hasNext()) {
        item = newItems.next();
      } else {
        break;
      }
      boolean isAdded = builder.addWithdrawal(item);
      if (isAdded || parent.checkWithdrawal(item).isPresent()) {
        withdrawals.remove(item.proposalId());
        deferredIds.remove(item.proposalId());
        count += isAdded ? 1 : 0;
      } else {
        deferredWithdrawals.add(item.memberKey(), item);
        deferredIds.add(item.proposalId());
        hasSpace = false;
      }
    }
    return count;
  }

  private static <T> int takeItems(Collection<T> pool, int maxCount, Predicate<T> addToBlock) {
    int count = 0;
    for (Iterator<T> items = pool.iterator(); items.hasNext() && count < maxCount; items.remove()) {
      count += addToBlock.test(items.next()) ? 1 : 0;
    }
    return count;
  }

  public void clear() {
    proposals.clear();
    fences.clear();
    withdrawals.clear();
    deferredWithdrawals = new FairQueue<>(ArrayDeque::new);
    deferredIds.clear();
    evidence.clear();
    rejoinsByNode.clear();
  }
}
