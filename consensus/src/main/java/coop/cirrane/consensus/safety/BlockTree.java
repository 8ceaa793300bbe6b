package coop.cirrane.consensus.safety;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The blocks above the committed view. It executes each one as soon as its parent is executed. */
public final class BlockTree {
  /** Bounds the blocks that a node holds while it lacks their ancestors. */
  private static final int MAX_UNEXECUTED_COUNT = 32;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final Consumer<ExecutedBlock> onExecuted;
  private final Map<Digest, PendingBlock> blocksByHash = new HashMap<>();
  private final NavigableMap<Long, List<PendingBlock>> blocksByView = new TreeMap<>();

  public BlockTree(
      EpochContext context, CertificateStore certificates, Consumer<ExecutedBlock> onExecuted) {
    this.context = context;
    this.certificates = certificates;
    this.onExecuted = onExecuted;
  }

  public @Nullable PendingBlock find(Digest blockHash) {
    return blocksByHash.get(blockHash);
  }

  public boolean hasBlockAt(long view) {
    return blocksByView.containsKey(view);
  }

  /**
   * Returns whether this node leads the current window, or the next one and the current is
   * complete.
   */
  public boolean isNextBlockOwn() {
    long window = certificates.getCurrentWindow();
    return context.isLeader(window)
        || (context.isLeader(window + 1) && hasBlockAt(Views.getLastView(window)));
  }

  /** Returns the blocks from {@code firstView} on, in view order. */
  public List<PendingBlock> getBlocksFrom(long firstView) {
    return blocksByView.tailMap(firstView).values().stream().flatMap(List::stream).toList();
  }

  /** Returns the blocks of the current window that are not notarized, in view order. */
  public List<PendingBlock> getCandidates() {
    return blocksByView
        .subMap(
            certificates.getCurrentView(), Views.getFirstView(certificates.getCurrentWindow() + 1))
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  public void add(PendingBlock pending) {
    if (blocksByHash.putIfAbsent(pending.hash(), pending) == null) {
      blocksByView.computeIfAbsent(pending.view(), _ -> new ArrayList<>()).add(pending);
      ExecutedBlock executed = pending.executed;
      if (executed != null && !pending.header().isTail()) {
        onExecuted.accept(executed);
      }
    }
  }

  /** Executes the lowest block whose parent is executed, and returns whether there was one. */
  public boolean executeNext() {
    for (PendingBlock pending : getBlocksFrom(0)) {
      if (pending.executed == null && !pending.isInvalid && executeIfParentIsReady(pending)) {
        return true;
      }
    }
    return false;
  }

  private boolean executeIfParentIsReady(PendingBlock pending) {
    BlockHeader header = pending.header();
    if (isChildOfCommitted(header)) {
      execute(pending, context.replica.getFinalizedState());
      return true;
    }
    PendingBlock parent = find(header.parentHash());
    if (parent == null || parent.executed == null) {
      return false;
    }
    if (parent.view() != header.parentView()) {
      markInvalid(pending, "parentView is not the view of its parent");
    } else if (!parent.header().closesEpoch()) {
      execute(pending, parent.executed.state());
    } else if (TailBlocks.create(parent.header(), header.view(), header.leaderIndex())
        .equals(pending.block())) {
      pending.executed = parent.executed;
      pending.hasValidSignatures = true;
    } else {
      markInvalid(pending, "it follows a boundary block but is not a tail block");
    }
    return true;
  }

  private void execute(PendingBlock pending, LedgerState parentState) {
    try {
      ExecutedBlock executed = context.replica.ledger().execute(parentState, pending.block());
      pending.executed = executed;
      onExecuted.accept(executed);
    } catch (InvalidBlockException | DecodingException e) {
      markInvalid(pending, String.valueOf(e.getMessage()));
    }
  }

  public void markInvalid(PendingBlock pending, String cause) {
    pending.isInvalid = true;
    context.log(
        "the block of "
            + context.getNodeId(pending.header().leaderIndex())
            + " at view "
            + pending.view()
            + " is invalid: "
            + cause);
  }

  public boolean isChildOfCommitted(BlockHeader header) {
    LedgerState committed = context.replica.getFinalizedState();
    return header.parentHash().equals(committed.blockHash())
        && header.parentView() == committed.view();
  }

  /**
   * Returns the blocks from the committed one's child up to {@code blockHash}, if it is executed.
   */
  public List<PendingBlock> getExecutedPath(Digest blockHash) {
    List<PendingBlock> path = new ArrayList<>();
    for (PendingBlock pending = find(blockHash);
        pending != null && pending.executed != null;
        pending = find(pending.header().parentHash())) {
      path.add(pending);
    }
    return path.reversed();
  }

  /** Returns the state that the next block most likely builds on. */
  public LedgerState getTipState() {
    for (PendingBlock candidate : getCandidates().reversed()) {
      if (candidate.executed != null) {
        return candidate.executed.state();
      }
    }
    PendingBlock notarized =
        certificates
            .findHighestNotarization()
            .map(certificate -> find(certificate.blockHash()))
            .orElse(null);
    while (notarized != null && notarized.executed == null) {
      notarized = find(notarized.header().parentHash());
    }
    return notarized != null && notarized.executed != null
        ? notarized.executed.state()
        : context.replica.getFinalizedState();
  }

  /** Drops the committed blocks, and those that do not descend from the last of them. */
  public void prune() {
    Set<Digest> droppedHashes = new HashSet<>();
    for (PendingBlock pending : getBlocksFrom(0)) {
      BlockHeader header = pending.header();
      if (!isChildOfCommitted(header)
          && (header.parentView() <= certificates.getCommittedView()
              || droppedHashes.contains(header.parentHash()))) {
        droppedHashes.add(pending.hash());
        remove(pending);
      }
    }
  }

  /** Drops the oldest blocks that a lagging node cannot execute. Catch-up fetches them again. */
  public void limitUnexecutedBlocks() {
    List<PendingBlock> unexecuted =
        getBlocksFrom(0).stream()
            .filter(
                pending ->
                    pending.executed == null
                        && !pending.isStored
                        && pending.view() <= certificates.getFinalizedView())
            .toList();
    unexecuted
        .subList(0, Math.max(0, unexecuted.size() - MAX_UNEXECUTED_COUNT))
        .forEach(this::remove);
  }

  private void remove(PendingBlock pending) {
    blocksByHash.remove(pending.hash());
    List<PendingBlock> siblings = requireNonNull(blocksByView.get(pending.view()));
    siblings.remove(pending);
    if (siblings.isEmpty()) {
      blocksByView.remove(pending.view());
    }
  }
}
