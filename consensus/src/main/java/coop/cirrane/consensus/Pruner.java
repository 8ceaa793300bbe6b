package coop.cirrane.consensus;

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
  private final Environment environment;
  private EpochView prunedFloor = EpochView.FIRST;
  private boolean isSyncing;

  Pruner(Environment environment) {
    this.environment = environment;
  }

  /**
   * Prunes up to the window of the stored head. It writes nothing while that window stays the same.
   */
  void prune(EpochInstance instance) {
    Optional<BlockHeader> head = environment.ledger().findLatestHead().map(Head::header);
    if (isSyncing || head.isEmpty()) {
      return;
    }
    boolean canSign = instance.voter.isEnabled();
    long headView = head.get().closesEpoch() ? 0 : head.get().view();
    long view =
        canSign ? Math.min(headView, instance.ballotCaster.getLowestUnsignedView()) : headView;
    EpochView floor = new EpochView(instance.context.getEpochNumber(), view).toWindowStart();
    if (!prunedFloor.isBefore(floor)) {
      return;
    }
    List<Digest> openingHashes =
        environment.getFinalizedState().getBatches().stream().map(Batch::openingHash).toList();
    isSyncing = true;
    environment
        .host()
        .syncLedger(
            () -> {
              isSyncing = false;
              prunedFloor = floor;
              environment.host().pruneBlocks(floor);
              if (canSign) {
                environment
                    .host()
                    .sign(new SigningRequest.RaiseFloor(floor, openingHashes), _ -> {});
              }
            });
  }
}
