package coop.cirrane.ledger.engine;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where deciding continues in the next block. Each block changes a copy.
 *
 * <p>A queue's pages are the rows from its head to before its tail. The sweep gives each open page
 * a turn after a boundary; a further boundary lets it finish, so that no page starves, and repeat.
 */
final class DecisionCursors implements Encodable {
  static final int GOVERNANCE_QUEUE = 0;
  static final int MAIN_QUEUE = 1;

  final long[] queueHeads = new long[2];
  final long[] queueTails = new long[2];

  /** No open proposal has an earlier deadline. */
  long expiryFloorMs;

  long sweepNumber;
  long sweepEndNumber;
  boolean repeatsSweep;

  /** The epochs in which the deadline of an open proposal can lie, by their start. */
  private final NavigableMap<Long, Long> epochsByStartMs = new TreeMap<>();

  /** The first epoch of rules version 4 also weighs all deadlines before its start. */
  static DecisionCursors load(StateReader rows, long epoch) {
    DecisionCursors cursors = new DecisionCursors();
    byte[] row = rows.getState(EngineKeys.DECISION_QUEUE.createKey());
    if (row == null) {
      cursors.epochsByStartMs.put(0L, epoch);
      return cursors;
    }
    ByteReader reader = new ByteReader(row);
    Arrays.setAll(cursors.queueHeads, _ -> reader.readLong());
    Arrays.setAll(cursors.queueTails, _ -> reader.readLong());
    cursors.expiryFloorMs = reader.readLong();
    cursors.sweepNumber = reader.readLong();
    cursors.sweepEndNumber = reader.readLong();
    cursors.repeatsSweep = reader.readBoolean();
    while (reader.hasRemaining()) {
      cursors.epochsByStartMs.put(reader.readLong(), reader.readLong());
    }
    return cursors;
  }

  @Override
  public void write(ByteWriter writer) {
    Arrays.stream(queueHeads).forEach(writer::writeLong);
    Arrays.stream(queueTails).forEach(writer::writeLong);
    writer
        .writeLong(expiryFloorMs)
        .writeLong(sweepNumber)
        .writeLong(sweepEndNumber)
        .writeBoolean(repeatsSweep);
    epochsByStartMs
        .tailMap(requireNonNull(epochsByStartMs.floorKey(expiryFloorMs)))
        .forEach((startMs, epoch) -> writer.writeLong(startMs).writeLong(epoch));
  }

  /** Returns the epoch that is in force at the deadline of an open proposal, or the current one. */
  long getWeightEpoch(long deadlineMs) {
    return requireNonNull(epochsByStartMs.floorEntry(deadlineMs)).getValue();
  }

  long getEpochStartMs() {
    return epochsByStartMs.lastKey();
  }

  void startEpoch(long epoch, long startMs, long endNumber) {
    epochsByStartMs.put(startMs, epoch);
    if (isSweeping()) {
      repeatsSweep = true;
    } else {
      startSweep(endNumber);
    }
  }

  void startSweep(long endNumber) {
    sweepNumber = 0;
    sweepEndNumber = endNumber;
    repeatsSweep = false;
  }

  boolean isSweeping() {
    return sweepNumber < sweepEndNumber;
  }

  boolean hasWork() {
    return isSweeping() || !Arrays.equals(queueHeads, queueTails);
  }
}
