package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Writes the held signatures in batches, so that a restart of their holder hides no offense.
 * Nothing waits for a write. The host keeps two generations of the log, and each new one starts
 * with what is still needed of the dropped one. See journal/signature-log.md.
 */
final class SignatureLog {
  /** The longest delay of a write, and the interval of the syncs under load. */
  private static final long WRITE_INTERVAL_MS = 250;

  /** The urgent writes that a node without load makes in the steps that request them. */
  private static final int MAX_BURST_COUNT = 32;

  /** Only a flood reaches it within the interval. */
  private static final int MAX_UNWRITTEN_BYTES = 1 << 20;

  /** A generation ends at this size within the retention period, and at the second one after it. */
  private static final long MAX_GENERATION_BYTES = 4 << 20;

  private static final long MIN_GENERATION_BYTES = 64 << 10;

  private final ReplicaContext replica;
  private final RetentionClock clock;

  /** A block usually holds one of these before the write, which then omits it. */
  private final Set<HeldRecord> unwrittenRecords = new LinkedHashSet<>();

  private ByteWriter unwrittenEntries = new ByteWriter();
  private int unwrittenCount;
  private boolean isUrgent;
  private long writtenMs = ReplicaContext.NEVER_MS;

  /** The time at which a full burst is available again. */
  private long burstRefilledMs = ReplicaContext.NEVER_MS;

  private long generation;
  private long generationStartMs;
  private long generationByteCount;
  private boolean isRotating;

  SignatureLog(ReplicaContext replica, RetentionClock clock) {
    this.clock = clock;
    this.replica = replica;
  }

  /** Passes on the entries of earlier processes, which count as of the previous generation. */
  void replayEntries(Consumer<LogEntry> deliver) {
    for (byte[] chunk : replica.host().takeStoredSignatures()) {
      generationByteCount += chunk.length;
      try {
        LogEntry.decodeAll(chunk).forEach(deliver);
      } catch (DecodingException e) {
        replica.listener().onEvent("skipping stored signatures: " + e.getMessage());
      }
    }
    generation++;
  }

  long getGeneration() {
    return generation;
  }

  void addEntry(LogEntry entry, boolean isEntryUrgent) {
    unwrittenEntries.write(entry);
    unwrittenCount++;
    isUrgent |= isEntryUrgent;
  }

  /** Writes the state that the record has at the next write. */
  void addRecord(HeldRecord held) {
    if (!held.isLocal) {
      unwrittenRecords.add(held);
      isUrgent |= !held.isLogged;
    }
  }

  void removeRecord(HeldRecord held) {
    unwrittenRecords.remove(held);
    if (held.isLogged) {
      addEntry(new LogEntry.ReleasedRecord(held.sequence), false);
    }
  }

  void writeIfDue() {
    if (unwrittenCount == 0 && unwrittenRecords.isEmpty()) {
      return;
    }
    long nowMs = replica.getNowMs();
    if (isUrgent && burstRefilledMs - nowMs <= (MAX_BURST_COUNT - 1) * WRITE_INTERVAL_MS) {
      burstRefilledMs = Math.max(burstRefilledMs, nowMs) + WRITE_INTERVAL_MS;
      writeEntries();
    } else if (nowMs - writtenMs >= WRITE_INTERVAL_MS
        || unwrittenEntries.size() >= MAX_UNWRITTEN_BYTES) {
      writeEntries();
    }
  }

  void writeEntries() {
    for (HeldRecord held : unwrittenRecords) {
      held.isLogged = true;
      addEntry(held.toLogEntry(), false);
    }
    unwrittenRecords.clear();
    isUrgent = false;
    if (unwrittenCount > 0) {
      byte[] chunk =
          new ByteWriter()
              .writeByte(LogEntry.FORMAT_VERSION)
              .writeCount(unwrittenCount)
              .writeFixed(unwrittenEntries)
              .toBytes();
      unwrittenEntries = new ByteWriter();
      unwrittenCount = 0;
      writtenMs = replica.getNowMs();
      generationByteCount += chunk.length;
      replica.host().appendSignatures(chunk, false);
    }
  }

  /** While this holds, a row that the ledger's store gains may outlast its entries unsynced. */
  boolean isRotating() {
    return isRotating;
  }

  /**
   * Starts a generation if the current one is old or large. Within the retention period it can
   * reach the {@code heldByteCount} that {@code streamCarriedEntries} may repeat. The rows that
   * replace dropped entries are synced first.
   */
  void rotateIfDue(long heldByteCount, Supplier<Stream<LogEntry>> streamCarriedEntries) {
    long maxByteCount =
        clock.hasExpired(generationStartMs)
            ? MIN_GENERATION_BYTES
            : Math.max(MAX_GENERATION_BYTES, heldByteCount);
    if (!isRotating && generationByteCount > maxByteCount) {
      isRotating = true;
      replica
          .host()
          .syncLedger(
              () -> {
                writeEntries();
                isRotating = false;
                generation++;
                generationByteCount = 0;
                generationStartMs = clock.getTimeMs();
                List<LogEntry> carried = streamCarriedEntries.get().toList();
                replica.host().appendSignatures(LogEntry.encodeAll(carried), true);
              });
    }
  }
}
