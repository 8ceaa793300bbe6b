package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.crypto.BlsSignature;
import org.jspecify.annotations.Nullable;

/** Another voter's record, as one sender delivered it, with the progress of its comparison. */
final class HeldRecord {
  final long sequence;
  final String senderId;
  final RangeRecord record;
  final int voterNumber;

  /** The epoch that its message named; once it is verified, one whose keys verify it. */
  long epoch;

  /** Whether its signer sent it, which selects its quota. */
  boolean isOwn;

  long retentionStartMs;

  /** Once the record is held, only {@link HeldRecords#setDueMs} may change it. */
  long dueMs;

  int messageHash;

  /** Not null while the record is held. */
  HeldRecords.@Nullable Route route;

  long firstForwardedMs = Long.MAX_VALUE;

  /** The lowest of its numbers that is not compared with the chain, or -1 if all are. */
  long nextNumber;

  /** Whether the compared numbers include one on which no tally has its ballot. */
  boolean hasUncountedBallot;

  /** Whether a block holds it, so that every node can find it. */
  boolean isRecorded;

  /** Whether a comparison has needed a block that this node lacked. */
  boolean awaitsHistory;

  /**
   * Whether this node took it from a block or a BLS signature, and so neither logs nor sends it.
   * Only such a record can be an aggregate.
   */
  boolean isLocal;

  /** The unverified second signature of its message, which is not logged. */
  @Nullable BlsSignature blsSignature;

  boolean isComparedWithHeldRecords;
  boolean isVerified;
  boolean isLogged;
  boolean isFinished;
  boolean isReleased;

  /** Decides which record a full quota drops. It is -1 until that needs it. */
  int priority = -1;

  /** Requires a record with one signer. */
  HeldRecord(long sequence, String senderId, EpochRecord signed) {
    this(
        sequence,
        senderId,
        signed,
        ((VoterAttestation.Single) signed.record().attestation()).voterNumber());
  }

  HeldRecord(long sequence, String senderId, EpochRecord signed, int voterNumber) {
    this.sequence = sequence;
    this.senderId = senderId;
    epoch = signed.epoch();
    record = signed.record();
    this.voterNumber = voterNumber;
    nextNumber = record.choices().firstNumber();
  }

  /** Identity, as in {@link Object}. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  /** The first call of the default enters the JVM's runtime. */
  @Override
  public int hashCode() {
    return Long.hashCode(sequence);
  }

  EpochRecord toEpochRecord() {
    return new EpochRecord(epoch, record);
  }

  LogEntry toLogEntry() {
    return new LogEntry.StoredRecord(
        sequence, senderId, toEpochRecord(), isFinished && nextNumber < 0);
  }

  int estimateByteCount() {
    return SubmittedRecord.estimateMemoryBytes(record.choices());
  }

  boolean conflictsWith(RangeRecord other) {
    return record.choices().firstNumber() <= other.choices().lastNumber()
        && other.choices().firstNumber() <= record.choices().lastNumber()
        && record.choices().findConflict(other.choices()).isPresent();
  }
}
