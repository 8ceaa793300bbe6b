package coop.cirrane.consensus;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.Batch;
import java.util.List;
import java.util.Optional;

/**
 * Shrinks the signing journal and the log of unfinalized blocks, once the ledger has made them
 * redundant.
 */
final class Pruner {
  private final ReplicaContext replica;
  private EpochView prunedFloor = EpochView.FIRST;
  private boolean isSyncing;

  Pruner(ReplicaContext replica) {
    this.replica = replica;
  }

  /**
   * Prunes up to the window of the stored head. It writes nothing while that window stays the same.
   */
  void prune(EpochInstance instance) {
    Optional<BlockHeader> head = replica.ledger().findLatestHead().map(Head::header);
    if (isSyncing || head.isEmpty()) {
      return;
    }
    boolean canSign = instance.isSigningEnabled();
    long headView = head.get().closesEpoch() ? 0 : head.get().view();
    long view = canSign ? Math.min(headView, instance.getLowestUnsignedView()) : headView;
    EpochView floor = new EpochView(instance.context.getEpochNumber(), view).toWindowStart();
    if (!prunedFloor.isBefore(floor)) {
      return;
    }
    List<Digest> openingHashes =
        replica.getFinalizedState().getBatches().stream().map(Batch::openingHash).toList();
    isSyncing = true;
    replica
        .host()
        .syncLedger(
            () -> {
              isSyncing = false;
              prunedFloor = floor;
              replica.host().pruneBlocks(floor);
              if (canSign) {
                replica.host().sign(new SigningRequest.RaiseFloor(floor, openingHashes), _ -> {});
              }
            });
  }
}
