package coop.cirrane.consensus.evidence;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import coop.cirrane.consensus.collect.PeerByteQuota;
import coop.cirrane.consensus.host.ClaimChunk;
import coop.cirrane.consensus.host.ClaimChunk.Target;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.evidence.Evidence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Writes the claims to the disk in the step that reads them, so that a restart of their holder
 * hides no offense. Nothing waits for a write.
 *
 * <p>Held claims go to two generations, each of which lasts at least the retention period. Blocks
 * record nearly all ballots within seconds, so arrivals go to a file of their own, which a
 * checkpoint replaces with those that are still pending.
 */
public final class ClaimLog {
  private static final int FORMAT_VERSION = 1;
  private static final long CHECKPOINT_INTERVAL_MS = 2_000;

  private final ReplicaContext replica;
  private final RetentionClock clock;
  private final Supplier<Stream<Evidence>> streamUnrecordedEvidence;
  private final ListMultimap<Long, ClaimRecord> storedRecords =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final List<ClaimRecord.Arrival> storedArrivals = new ArrayList<>();
  private final List<Evidence> storedEvidence = new ArrayList<>();

  private final List<ClaimRecord> unwrittenRecords = new ArrayList<>();
  private final List<ClaimRecord> unwrittenArrivals = new ArrayList<>();

  /** Renewed when a checkpoint is durable, so a slow disk limits what a flood can queue. */
  private final PeerByteQuota arrivalQuota = new PeerByteQuota(64 << 10, 4 << 20, 32 << 20);

  private Supplier<Stream<ClaimRecord>> streamOldRecords = Stream::empty;
  private long generationStartMs;
  private long checkpointMs;
  private boolean hasPendingClaims;
  private boolean isCheckpointInProgress;

  public ClaimLog(
      ReplicaContext replica,
      RetentionClock clock,
      Supplier<Stream<Evidence>> streamUnrecordedEvidence) {
    this.replica = replica;
    this.clock = clock;
    this.streamUnrecordedEvidence = streamUnrecordedEvidence;
    checkpointMs = replica.getNowMs();
    loadChunks();
    hasPendingClaims = !storedArrivals.isEmpty();
  }

  private void loadChunks() {
    for (byte[] chunk : replica.host().takeStoredClaims()) {
      try {
        ByteReader.decode(chunk, ClaimLog::readRecords).forEach(this::addStoredRecord);
      } catch (DecodingException e) {
        reportSkippedClaims(e);
      }
    }
  }

  private void addStoredRecord(ClaimRecord record) {
    switch (record) {
      case ClaimRecord.Arrival arrival -> storedArrivals.add(arrival);
      case ClaimRecord.Offense offense -> storedEvidence.add(offense.evidence());
      default -> storedRecords.put(record.epoch(), record);
    }
  }

  private void reportSkippedClaims(DecodingException cause) {
    replica.listener().onEvent("skipping stored claims: " + cause.getMessage());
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

  /** Passes on the sender ID and the message of each arrival that was pending at the last stop. */
  public void drainStoredArrivals(BiConsumer<String, Message> deliver) {
    for (ClaimRecord.Arrival arrival : storedArrivals) {
      try {
        deliver.accept(arrival.senderId(), arrival.decodeMessage());
      } catch (DecodingException e) {
        reportSkippedClaims(e);
      }
    }
    storedArrivals.clear();
  }

  /** Passes on the stored evidence of the epochs up to {@code lastEpochNumber}. */
  public void drainStoredEvidence(long lastEpochNumber, Consumer<Evidence> deliver) {
    storedEvidence.stream().filter(item -> item.epoch() <= lastEpochNumber).forEach(deliver);
    storedEvidence.removeIf(item -> item.epoch() <= lastEpochNumber);
  }

  void addRecord(ClaimRecord record) {
    unwrittenRecords.add(record);
  }

  /** Sets the source of the claims that have outlived the retention period. */
  void setOldRecordSource(Supplier<Stream<ClaimRecord>> streamOldRecords) {
    this.streamOldRecords = streamOldRecords;
  }

  public void addEvidence(Evidence evidence) {
    addRecord(new ClaimRecord.Offense(evidence.epoch(), evidence));
  }

  /**
   * An arrival beyond its sender's quota is written by the next checkpoint, if it is still held.
   */
  void addArrival(ClaimRecord.Arrival arrival) {
    hasPendingClaims = true;
    if (arrivalQuota.tryAcquire(arrival.senderId(), arrival.getByteCount())) {
      unwrittenArrivals.add(arrival);
    }
  }

  public void flush() {
    if (!unwrittenRecords.isEmpty()) {
      boolean startsGeneration = clock.hasExpired(generationStartMs);
      if (startsGeneration) {
        generationStartMs = clock.getTimeMs();
        streamUnrecordedEvidence.get().forEach(this::addEvidence);
        storedEvidence.forEach(this::addEvidence);

        streamOldRecords.get().forEach(this::addRecord);
      }
      appendRecords(
          startsGeneration ? Target.NEW_GENERATION : Target.CURRENT_GENERATION, unwrittenRecords);
    }
    if (!unwrittenArrivals.isEmpty()) {
      appendRecords(Target.PENDING, unwrittenArrivals);
    }
  }

  private void appendRecords(Target target, List<ClaimRecord> records) {
    replica.host().appendClaims(new ClaimChunk(target, encodeRecords(records)));
    records.clear();
  }

  private static byte[] encodeRecords(List<? extends ClaimRecord> records) {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeList(records).toBytes();
  }

  public boolean isCheckpointDue() {
    return hasPendingClaims
        && !isCheckpointInProgress
        && replica.getNowMs() - checkpointMs >= CHECKPOINT_INTERVAL_MS;
  }

  /**
   * Requires that every held claim is in {@code pending} or in an earlier {@link #addRecord}.
   * {@code isTransient} requests another checkpoint, even without an arrival.
   */
  public void writeCheckpoint(List<ClaimRecord.Arrival> pending, boolean isTransient) {
    unwrittenArrivals.clear();
    flush();
    checkpointMs = replica.getNowMs();
    hasPendingClaims = isTransient;
    isCheckpointInProgress = true;
    replica
        .host()
        .replacePendingClaims(
            encodeRecords(pending),
            () -> {
              isCheckpointInProgress = false;
              arrivalQuota.releaseAll();
            });
  }
}
