package coop.cirrane.consensus;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.vote.EpochView;
import java.util.Optional;

/**
 * Shrinks the signing journal and the log of unfinalized blocks, once the ledger has made them
 * redundant.
 */
final class Pruner {

  private final ReplicaContext replica;

  private final Recovery recovery;
  private EpochView blockFloor = EpochView.FIRST;

  private boolean isSyncing;

  Pruner(ReplicaContext replica, Recovery recovery) {
    this.recovery = recovery;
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
    long epochNumber = instance.context.getEpochNumber();
    long headView = head.get().closesEpoch() ? 0 : head.get().view();
    EpochView floor = new EpochView(epochNumber, headView).toWindowStart();
    if (!blockFloor.isBefore(floor)) {
      return;
    }
    boolean wasSigning = instance.isSigningEnabled();
    isSyncing = true;
    replica
        .host()
        .syncLedger(
            () -> {
              isSyncing = false;
              blockFloor = floor;
              replica.host().pruneBlocks(floor);
              // A new floor would make a journal usable that has turned out stale meanwhile.
              if (wasSigning && recovery.isComplete()) {
                replica.host().sign(new SigningRequest.RaiseFloor(floor), _ -> {});
              }
            });
  }
}
