package coop.cirrane.consensus.evidence;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import coop.cirrane.consensus.host.ClaimChunk;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the held claims to the disk, so that a restart of their holder hides no offense. The host
 * keeps two generations, and each lasts at least the retention period. Nothing waits for a write.
 */
public final class ClaimLog {
  private static final int FORMAT_VERSION = 1;

  private final ReplicaContext replica;
  private final RetentionClock clock;
  private final ListMultimap<Long, ClaimRecord> storedRecords =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final List<ClaimRecord> unwrittenRecords = new ArrayList<>();
  private long generationStartMs;
  private boolean hasUnsyncedRecords;
  private boolean isSyncRequested;

  public ClaimLog(ReplicaContext replica, RetentionClock clock) {
    this.replica = replica;
    this.clock = clock;
    for (byte[] chunk : replica.host().takeStoredClaims()) {
      try {
        ByteReader.decode(chunk, ClaimLog::readRecords)
            .forEach(record -> storedRecords.put(record.epoch(), record));
      } catch (DecodingException e) {
        replica.listener().onEvent("skipping stored claims: " + e.getMessage());
      }
    }
  }

  static List<ClaimRecord> readRecords(ByteReader reader) {
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException(
          "the claim format version must be " + FORMAT_VERSION + ", got " + version);
    }
    return reader.readList(Integer.MAX_VALUE, ClaimRecord::read);
  }

  /**
   * Returns the epochs with records that {@link #takeStoredRecords} has not returned, ascending.
   */
  public List<Long> listStoredEpochs() {
    return List.copyOf(storedRecords.keySet());
  }

  public List<ClaimRecord> takeStoredRecords(long epochNumber) {
    return storedRecords.removeAll(epochNumber);
  }

  void addRecord(ClaimRecord record) {
    unwrittenRecords.add(record);
  }

  /** Makes the next write survive a power loss. It is for a node that holds a suspect claim. */
  void requestSync() {
    isSyncRequested = true;
  }

  public void flush() {
    boolean needsSync = isSyncRequested && (hasUnsyncedRecords || !unwrittenRecords.isEmpty());
    isSyncRequested = false;
    if (unwrittenRecords.isEmpty() && !needsSync) {
      return;
    }
    boolean startsGeneration = clock.hasExpired(generationStartMs);
    if (startsGeneration) {
      generationStartMs = clock.getTimeMs();
    }
    byte[] bytes = new ByteWriter().writeByte(FORMAT_VERSION).writeList(unwrittenRecords).toBytes();
    unwrittenRecords.clear();
    hasUnsyncedRecords = !needsSync;
    replica.host().appendClaims(new ClaimChunk(bytes, startsGeneration, needsSync));
  }
}
