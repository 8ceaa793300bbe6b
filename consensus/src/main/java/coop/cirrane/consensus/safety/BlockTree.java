package coop.cirrane.consensus.safety;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.table.StateChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The blocks above the committed view. It executes each one as soon as its parent is executed,
 * within the limits on what blocks without a certificate may decide.
 */
public final class BlockTree {
  /** A small body can decide this much, so the limit on bodies does not bound the memory. */
  private static final long MAX_DECISION_BYTES = 32 << 20;

  /** Covers a decision's entry, its Merkle nodes and the objects of its proposal. */
  private static final int DECISION_OVERHEAD_BYTES = 512;

  private final Ledger ledger;
  private final CertificateStore certificates;
  private final BiConsumer<BlockHeader, String> onInvalid;
  private final Map<Digest, PendingBlock> blocksByHash = new HashMap<>();
  private final NavigableMap<Long, List<PendingBlock>> blocksByView = new TreeMap<>();

  /** {@code onInvalid} receives the header of each invalid block and the cause, for logging. */
  public BlockTree(
      Ledger ledger, CertificateStore certificates, BiConsumer<BlockHeader, String> onInvalid) {
    this.ledger = ledger;
    this.certificates = certificates;
    this.onInvalid = onInvalid;
  }

  public @Nullable PendingBlock find(Digest blockHash) {
    return blocksByHash.get(blockHash);
  }

  public long getCurrentWindow() {
    return certificates.getCurrentWindow();
  }

  public boolean hasBlockAt(long view) {
    return blocksByView.containsKey(view);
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

  /** Adds {@code pending}, unless the tree holds a block with its hash. */
  public void add(PendingBlock pending) {
    if (blocksByHash.putIfAbsent(pending.hash(), pending) == null) {
      blocksByView.computeIfAbsent(pending.view(), _ -> new ArrayList<>()).add(pending);
    }
  }

  /**
   * Executes the lowest due block whose parent is executed, and returns it. It may prove invalid.
   */
  public Optional<PendingBlock> executeNext() {
    for (PendingBlock pending : getBlocksFrom(0)) {
      if (pending.executed == null && !pending.isInvalid && executeIfParentIsReady(pending)) {
        return Optional.of(pending);
      }
    }
    return Optional.empty();
  }

  private boolean executeIfParentIsReady(PendingBlock pending) {
    BlockHeader header = pending.header();
    if (isChildOfCommitted(header)) {
      return executeWithinLimits(pending, ledger.getFinalizedState());
    }
    PendingBlock parent = find(header.parentHash());
    if (parent == null || parent.executed == null) {
      return false;
    }
    if (parent.view() != header.parentView()) {
      markInvalid(pending, "parentView is not the view of its parent");
    } else if (!parent.header().closesEpoch()) {
      return executeWithinLimits(pending, parent.executed.state());
    } else if (TailBlocks.create(parent.header(), header.view(), header.leaderIndex())
        .equals(pending.block())) {
      pending.executed = parent.executed;
      pending.hasValidSignatures = true;
    } else {
      markInvalid(pending, "it follows a boundary block but is not a tail block");
    }
    return true;
  }

  /**
   * Returns false if {@code pending} must wait. A certified block never does. Inputs of rules
   * versions 1 to 3 always wait for a certificate of an earlier release, so they get no vote.
   */
  private boolean executeWithinLimits(PendingBlock pending, LedgerState parentState) {
    try {
      if ((hasEarlierInputs(pending.block()) || !hasCapacity(pending))
          && !computeCertifiedHashes().contains(pending.hash())) {
        return false;
      }
      pending.executed = executeBlock(pending, parentState);
      pending.retainedByteCount = countRetainedBytes(pending.executed);
    } catch (InvalidBlockException | DecodingException e) {
      markInvalid(pending, String.valueOf(e.getMessage()));
    }
    return true;
  }

  private static boolean hasEarlierInputs(Block block) {
    return !block.hasParts() && block.getBody().countInputs() > 0;
  }

  private ExecutedBlock executeBlock(PendingBlock pending, LedgerState parentState)
      throws InvalidBlockException {
    PartialExecution partial = pending.partialExecution;
    pending.partialExecution = null;
    if (partial != null && partial.parent().equals(parentState)) {
      return partial.finishBlock(pending.block());
    }
    return ledger.execute(parentState, pending.block());
  }

  /** Requires the execution of the block's own first parts, at its time. */
  public void attachExecution(Digest blockHash, PartialExecution execution) {
    PendingBlock pending = find(blockHash);
    if (pending != null && pending.executed == null) {
      pending.partialExecution = execution;
    }
  }

  /** Other blocks must not exclude the one that the next vote needs. */
  private boolean hasCapacity(PendingBlock pending) {
    return pending.view() == certificates.getCurrentView()
        || blocksByHash.values().stream().mapToLong(held -> held.retainedByteCount).sum()
            < MAX_DECISION_BYTES;
  }

  /** Reads no proposal, since that of a cold page is on disk. The rows hold the passed values. */
  static long countRetainedBytes(ExecutedBlock executed) {
    if (!(executed instanceof BlockOutcome outcome)) {
      return 0;
    }
    long byteCount = outcome.load() + (long) DECISION_OVERHEAD_BYTES * outcome.entries().size();
    for (StateChange change : outcome.stateChanges()) {
      byteCount += change.countRetainedBytes();
    }
    return byteCount;
  }

  /** Returns the estimated memory of the effects of {@link #getExecutedPath}. */
  public long countRetainedBytes(Digest blockHash) {
    return getExecutedPath(blockHash).stream().mapToLong(held -> held.retainedByteCount).sum();
  }

  private void markInvalid(PendingBlock pending, String cause) {
    pending.isInvalid = true;
    onInvalid.accept(pending.header(), cause);
  }

  /** Records the result of verifying the signatures in the body of {@code pending}. */
  public void onSignaturesVerified(PendingBlock pending, boolean isValid) {
    pending.hasValidSignatures = isValid;
    if (!isValid) {
      markInvalid(pending, "its body holds an invalid signature");
    }
  }

  /** Returns whether the caller must write {@code pending} to disk, which is true at most once. */
  public boolean requestStorage(PendingBlock pending) {
    if (pending.isStorageRequested()) {
      return false;
    }
    pending.storage = PendingBlock.Storage.REQUESTED;
    return true;
  }

  /** Records that the write of {@code pending} has been synced. */
  public void onDurable(PendingBlock pending) {
    pending.storage = PendingBlock.Storage.DURABLE;
  }

  public boolean isChildOfCommitted(BlockHeader header) {
    LedgerState committed = ledger.getFinalizedState();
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
    for (; notarized != null; notarized = find(notarized.header().parentHash())) {
      if (notarized.executed != null) {
        return notarized.executed.state();
      }
    }
    return ledger.getFinalizedState();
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

  /** Returns the hashes of the notarized blocks and of their known ancestors, held or not. */
  public Set<Digest> computeCertifiedHashes() {
    Set<Digest> hashes = new HashSet<>();
    certificates.getNotarizations().forEach(notarization -> hashes.add(notarization.blockHash()));
    for (PendingBlock pending : getBlocksFrom(0).reversed()) {
      if (hashes.contains(pending.hash())) {
        hashes.add(pending.header().parentHash());
      }
    }
    return hashes;
  }

  /** Drops a block to save memory. Requires that no child of it is executed. */
  public void evict(PendingBlock pending) {
    checkArgument(
        !pending.isStorageRequested(),
        "this node may have voted for the block at view %s",
        pending.view());
    remove(pending);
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
