package coop.cirrane.core.api;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleHashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest head, after a read barrier.
 *
 * @param epoch the epoch that finalized {@code head}
 * @param head null if the ledger has no block yet
 */
public record HeadResponse(
    long ledgerSize,
    Digest ledgerRoot,
    long epoch,
    @Nullable Head head,
    List<EpochTransition> transitions) {
  public static final HeadResponse EMPTY =
      new HeadResponse(0, MerkleHashes.EMPTY_ROOT, 0, null, List.of());

  public static HeadResponse create(Head head, List<EpochTransition> transitions) {
    BlockHeader header = head.header();
    return new HeadResponse(
        header.ledgerSize(), header.ledgerRoot(), header.epoch(), head, transitions);
  }
}
