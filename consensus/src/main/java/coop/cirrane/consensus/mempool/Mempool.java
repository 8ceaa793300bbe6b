package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.collect.FairQueue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.OffenseKey;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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

  private final EpochContext context;
  private final BlockTree tree;

  private final Runnable onWork;

  /** By sender, the withdrawals and evidence added since the last block. */
  private final int[] addedCounts;

  private final Map<Digest, Withdrawal> withdrawals = new LinkedHashMap<>();

  /** Those of {@link #withdrawals} that an earlier block had no space for, by member key. */
  private FairQueue<Ed25519PublicKey, Withdrawal> deferredWithdrawals =
      new FairQueue<>(ArrayDeque::new);

  private final Set<Digest> deferredIds = new HashSet<>();
  private final Map<OffenseKey, Evidence> evidence = new LinkedHashMap<>();

  public Mempool(EpochContext context, BlockTree tree, Runnable onWork) {
    this.context = context;
    this.tree = tree;

    this.onWork = onWork;
    addedCounts = new int[context.getNodeCount()];
    proposals = new ProposalPool(context, tree, onWork);
    fences = new FencePool(context);
  }

  public boolean hasOtherItems() {
    return !withdrawals.isEmpty() || !evidence.isEmpty();
  }

  /** Returns whether this node leads soon enough to hold inputs for its blocks. */
  public boolean isAccepting() {
    return context.leadsWithin(tree.getCurrentWindow(), Tuning.UPCOMING_WINDOW_COUNT);
  }

  /** Takes a submission, whose records it leaves to their own pool. */
  public void addInputs(int senderIndex, Inputs inputs) {
    if (!isAccepting()) {
      return;
    }
    if (inputs.equals(Inputs.NONE)) {
      proposals.requestEmptyBlock();
      return;
    }
    proposals.addProposals(senderIndex, inputs.proposals());
    if (inputs.countInputs() > inputs.proposals().size()) {
      EngineState tip = (EngineState) tree.getTipState();
      addWithdrawals(senderIndex, inputs.withdrawals(), tip);
      addEvidence(senderIndex, inputs.evidence(), tip);
      for (Fence fence : inputs.fences()) {
        fences.addFence(senderIndex, fence, tip);
        onWork.run();
      }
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
        this::verifyEvidence);
  }

  public boolean verifyEvidence(Evidence item) {
    return context
        .replica
        .ledger()
        .verifyParts(context.epoch, List.of(new BodyPart.EvidenceList(List.of(item))));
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

  /** Moves withdrawals and evidence into a block, and returns whether it took one. */
  public boolean takeOtherItems(EngineBuilder builder) {
    Arrays.fill(addedCounts, 0);
    return takeEvidence(builder) + takeWithdrawals(builder) > 0;
  }

  /** Each offer searches the open proposals, so it offers deferred ones only until one fails. */
  private int takeWithdrawals(EngineBuilder builder) {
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
      if (isAdded || builder.parent().checkWithdrawal(item).isPresent()) {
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

  private int takeEvidence(EngineBuilder builder) {
    int count = 0;
    Iterator<Evidence> items = evidence.values().iterator();
    while (items.hasNext() && count < Limits.MAX_EVIDENCE_PER_BLOCK) {
      count += builder.addEvidence(items.next()) ? 1 : 0;
      items.remove();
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
  }
}
