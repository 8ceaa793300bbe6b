package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.Choice;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The recorded ballots on one proposal, in chain order, each with its record. It omits a single
 * signer's repeats within an epoch, which no count uses. Not thread-safe, but a {@link
 * #createSnapshot snapshot} is immutable.
 */
public final class BallotList {
  private static final Choice[] CHOICES = Choice.values();
  private static final int OVERHEAD_BYTES = 200;
  private static final int BYTES_PER_BALLOT = 5;
  private static final int MIN_CAPACITY = 8;

  private final int expectedCount;

  /** The node indexes of the single signers in {@link #signerEpoch}. */
  private final BitSet signers = new BitSet(0);

  private long signerEpoch;
  private EncodedRecord[] records;
  private byte[] choices;
  private int size;

  BallotList(int expectedCount) {
    this(expectedCount, new EncodedRecord[0], new byte[0], 0);
  }

  private BallotList(int expectedCount, EncodedRecord[] records, byte[] choices, int size) {
    this.expectedCount = expectedCount;
    this.records = records;
    this.choices = choices;
    this.size = size;
  }

  /** Returns the memory that it has allocated for this ballot. */
  int addBallot(EncodedRecord record, int choiceOrdinal) {
    if (record.signerIndex >= 0) {
      if (record.epoch != signerEpoch) {
        signerEpoch = record.epoch;
        signers.clear();
      } else if (signers.get(record.signerIndex)) {
        return 0;
      }
      signers.set(record.signerIndex);
    }
    int addedCapacity = 0;
    if (size == records.length) {
      // A few aggregates hold most prompt votes. Otherwise each voter has its own record.
      int capacity = size == 0 ? MIN_CAPACITY : Math.max(expectedCount, 2 * size);
      records = Arrays.copyOf(records, capacity);
      choices = Arrays.copyOf(choices, capacity);
      addedCapacity = capacity - size;
    }
    records[size] = record;
    choices[size++] = (byte) choiceOrdinal;
    return BYTES_PER_BALLOT * addedCapacity;
  }

  /** Requires that no snapshot is in use. */
  public void clear() {
    size = 0;
    signers.clear();
  }

  int size() {
    return size;
  }

  EncodedRecord getRecord(int index) {
    return records[index];
  }

  Choice getChoice(int index) {
    return CHOICES[choices[index]];
  }

  /** Returns the present ballots, without a copy of them. */
  public BallotList createSnapshot() {
    return new BallotList(expectedCount, records, choices, size);
  }

  /** Returns about its size in memory, without the records. */
  public int getByteCount() {
    return OVERHEAD_BYTES + BYTES_PER_BALLOT * records.length;
  }
}
