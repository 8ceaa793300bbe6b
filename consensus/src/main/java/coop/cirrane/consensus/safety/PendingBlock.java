package coop.cirrane.consensus.safety;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.ExecutedBlock;
import org.jspecify.annotations.Nullable;

/** A block that its leader signed and that is not final yet, with this node's progress on it. */
public final class PendingBlock {
  public final SignedBlock signed;

  /** The result of executing it; for a tail block, the result of its boundary block. */
  public @Nullable ExecutedBlock executed;

  public boolean isInvalid;
  public boolean hasValidSignatures;
  public boolean isStoreRequested;
  public boolean isStored;

  /** The earliest time at which this node checks the signatures in order to vote. */
  public long checkStartMs = ReplicaContext.NEVER_MS;

  public PendingBlock(SignedBlock signed) {
    this.signed = signed;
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
