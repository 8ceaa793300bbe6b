package coop.cirrane.consensus.evidence;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the ballot records of a batch in the chain, also if the batch or its epoch has closed
 * within the retention period of its last record, so that the ledger state has forgotten it.
 */
final class RecordedSheets {
  private static final int MAX_HEIGHTS_PER_BATCH = 32;

  private static final class BatchLocation {
    final List<Long> heights = new ArrayList<>();
    long lastRecordedMs;
  }

  private final Ledger ledger;
  private final RetentionClock clock;
  private final Map<Digest, BatchLocation> locationsByBatch = new HashMap<>();

  RecordedSheets(Ledger ledger, RetentionClock clock) {
    this.ledger = ledger;
    this.clock = clock;
  }

  void onCommitted(Block block) {
    for (BatchBallots ballots : block.getBody().ballots()) {
      BatchLocation location =
          locationsByBatch.computeIfAbsent(ballots.openingHash(), _ -> new BatchLocation());
      if (location.heights.size() == MAX_HEIGHTS_PER_BATCH) {
        location.heights.removeFirst();
      }
      location.heights.add(block.header().height());
      location.lastRecordedMs = clock.getTimeMs();
    }
  }

  /** Returns false if {@link #readRecords} would find nothing. It does not read the store. */
  boolean mayHaveRecords(Digest openingHash) {
    return locationsByBatch.containsKey(openingHash)
        || ledger.getFinalizedState().findBatch(openingHash).isPresent();
  }

  List<BallotRecord> readRecords(Digest openingHash) {
    return readClosedRecords(openingHash);
  }

  private List<BallotRecord> readClosedRecords(Digest openingHash) {
    return locationsByBatch.getOrDefault(openingHash, new BatchLocation()).heights.stream()
        .flatMap(height -> ledger.readChain(height, 0).stream())
        .flatMap(segment -> segment.blocks().getFirst().getBody().ballots().stream())
        .filter(ballots -> ballots.openingHash().equals(openingHash))
        .flatMap(ballots -> ballots.records().stream())
        .toList();
  }

  void prune() {
    locationsByBatch.values().removeIf(location -> clock.hasExpired(location.lastRecordedMs));
  }
}
