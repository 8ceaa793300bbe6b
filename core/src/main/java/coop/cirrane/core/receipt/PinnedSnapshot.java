package coop.cirrane.core.receipt;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleProofs;
import java.util.List;

/**
 * The snapshot of an epoch before a proof's transitions. The head's header log vouches for it, so
 * neither the earlier transitions nor their retired keys are needed.
 *
 * @param header any block of the snapshot's epoch
 * @param path from the leaf of {@code header} to the head's {@code header_root}
 */
public record PinnedSnapshot(Snapshot snapshot, BlockHeader header, List<Digest> path) {
  /** Snapshots per proof. Each can take a megabyte. */
  public static final int MAX_COUNT = 256;

  public PinnedSnapshot {
    path = List.copyOf(path);
  }

  public boolean isInLogOf(BlockHeader head) {
    return header.extension().isPresent()
        && head.extension().isPresent()
        && header.snapshotHash().equals(snapshot.hash())
        && MerkleProofs.verifyInclusion(
            header.toLogLeaf().computeHash(),
            header.extension().get().headerCount(),
            head.extension().get().headerCount(),
            path,
            head.extension().get().headerRoot());
  }
}
