package coop.cirrane.consensus;

import coop.cirrane.consensus.ballot.OwnBallots;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import java.util.Optional;

/**
 * Shrinks the signing journal and the log of unfinalized blocks, once the ledger has made them
 * redundant.
 */
final class Pruner {
  /**
   * Raising the floor rewrites the journal, which is worth it less often the more batches it holds.
   */
  private static final int JOURNAL_BATCHES_PER_WINDOW = 512;

  private final ReplicaContext replica;
  private final OwnBallots ownBallots;
  private final Recovery recovery;
  private EpochView blockFloor = EpochView.FIRST;
  private EpochView journalFloor = EpochView.FIRST;
  private boolean isSyncing;

  Pruner(ReplicaContext replica, OwnBallots ownBallots, Recovery recovery) {
    this.recovery = recovery;
    this.replica = replica;
    this.ownBallots = ownBallots;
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
    if (instance.isSigningEnabled()) {
      instance.reserveCarriedBatches();
    }
    Optional<SigningRequest> request =
        instance.isSigningEnabled()
            ? createRequestIfDue(
                new EpochView(epochNumber, Math.min(headView, instance.getLowestUnreservedView()))
                    .toWindowStart())
            : Optional.empty();
    isSyncing = true;
    replica
        .host()
        .syncLedger(
            () -> {
              isSyncing = false;
              blockFloor = floor;
              replica.host().pruneBlocks(floor);
              // A new floor would make a journal usable that has turned out stale meanwhile.
              if (recovery.isComplete()) {
                request.ifPresent(raise -> replica.host().sign(raise, _ -> {}));
              }
            });
  }

  private Optional<SigningRequest> createRequestIfDue(EpochView floor) {
    long windowCount = Views.getWindow(floor.view()) - Views.getWindow(journalFloor.view());
    if (floor.epoch() == journalFloor.epoch()
        && windowCount * JOURNAL_BATCHES_PER_WINDOW <= ownBallots.getJournalBatchCount()) {
      return Optional.empty();
    }
    journalFloor = floor;
    SigningRequest request =
        ownBallots.raiseFloor(floor, replica.getFinalizedState(), replica.policy()::needsSheet);
    ownBallots.storeChoices(replica.host());
    return Optional.of(request);
  }
}
