package coop.cirrane.consensus.safety;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.ExecutedBlock;
import org.jspecify.annotations.Nullable;

/**
 * A block that its leader signed and that is not final yet, with this node's progress on it. Only
 * {@link BlockTree} changes it.
 */
public final class PendingBlock {
  enum Storage {
    NONE,
    REQUESTED,
    DURABLE
  }

  public final SignedBlock signed;

  @Nullable ExecutedBlock executed;
  @Nullable PartialExecution partialExecution;
  boolean isInvalid;

  boolean hasValidSignatures;
  Storage storage = Storage.NONE;

  /** From rules version 4 on, the estimated memory of all its effects; 0 for a tail block. */
  long retainedByteCount;

  private PendingBlock(SignedBlock signed) {
    this.signed = signed;
  }

  /** Requires a block with the verified signature of its view's leader. */
  public static PendingBlock createReceived(SignedBlock signed) {
    return new PendingBlock(signed);
  }

  /** Requires a block that this node read from its own disk. */
  public static PendingBlock createStored(SignedBlock signed) {
    PendingBlock pending = new PendingBlock(signed);
    pending.storage = Storage.DURABLE;
    return pending;
  }

  /** Requires a block that this node built, from inputs that it has verified. */
  public static PendingBlock createOwn(SignedBlock signed, ExecutedBlock executed) {
    PendingBlock pending = new PendingBlock(signed);
    pending.executed = executed;
    pending.hasValidSignatures = true;
    pending.retainedByteCount = BlockTree.countRetainedBytes(executed);
    return pending;
  }

  /** Returns the result of executing it; for a tail block, the result of its boundary block. */
  public @Nullable ExecutedBlock getExecuted() {
    return executed;
  }

  public boolean isInvalid() {
    return isInvalid;
  }

  /** Returns whether this node has verified every signature in the body. */
  public boolean hasValidSignatures() {
    return hasValidSignatures;
  }

  public boolean isStorageRequested() {
    return storage != Storage.NONE;
  }

  public boolean isDurable() {
    return storage == Storage.DURABLE;
  }

  public Block block() {
    return signed.block();
  }

  public BlockHeader header() {
    return signed.block().header();
  }

  public Digest hash() {
    return signed.block().hash();
  }

  public long view() {
    return signed.block().view();
  }
}
