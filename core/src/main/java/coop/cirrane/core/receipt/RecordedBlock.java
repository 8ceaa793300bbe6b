package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The records of one final block, encoded, and their ballots indexed by proposal number for {@link
 * RecordSelector}. Immutable.
 */
public final class RecordedBlock {
  /** An {@link EncodedRecord}, its array's header and its signers' array, without their content. */
  static final int RECORD_OVERHEAD_BYTES = 88;

  private final BlockHeader header;
  private final NumberSet numbers;

  /** This and the following array have null for a record without a ballot on {@link #numbers}. */
  private final @Nullable EncodedRecord[] records;

  private final int[] @Nullable [] signerIndexes;

  /** The words of a slot of {@link #numbers} lie from its start to the next one's. */
  private final int[] starts;

  private final long[] words;
  private final char[] recordIndexes;
  private final int byteCount;

  /** Receives the ballots of a block on one number, and returns whether it needs more. */
  @FunctionalInterface
  interface BallotVisitor {
    boolean visitBallot(int recordIndex, Choice choice);
  }

  /**
   * @param snapshot that of the block's epoch
   * @param allRecords all of the block's records, in order
   */
  public RecordedBlock(BlockHeader header, Snapshot snapshot, List<RangeRecord> allRecords) {
    this(header, snapshot, allRecords, NumberSet.coverRecords(allRecords));
  }

  /** Keeps only the ballots on {@code numbers}, and the records that hold them. */
  public RecordedBlock(
      BlockHeader header, Snapshot snapshot, List<RangeRecord> allRecords, NumberSet numbers) {
    checkArgument(
        header.snapshotHash().equals(snapshot.hash()),
        "snapshot must be that of epoch %s",
        header.epoch());
    checkArgument(
        allRecords.size() <= Character.MAX_VALUE,
        "a block has at most 65535 records, got %s",
        allRecords.size());
    this.header = header;
    this.numbers = numbers;
    starts = new int[numbers.wordIndexes.length + 1];
    int[] slots = findSlots(allRecords, numbers);
    for (int slot : slots) {
      if (slot >= 0) {
        starts[slot + 1]++;
      }
    }
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    words = new long[starts[starts.length - 1]];
    recordIndexes = new char[words.length];
    boolean[] isNeeded = new boolean[allRecords.size()];
    int[] nextOffsets = starts.clone();
    for (int recordIndex = 0, position = 0; recordIndex < isNeeded.length; recordIndex++) {
      RangeChoices choices = allRecords.get(recordIndex).choices();
      for (int item = 0; item < choices.wordCount(); item++) {
        int slot = slots[position++];
        if (slot >= 0) {
          isNeeded[recordIndex] = true;
          words[nextOffsets[slot]] =
              ChoiceWords.selectChoices(choices.getWord(item), numbers.marks[slot]);
          recordIndexes[nextOffsets[slot]++] = (char) recordIndex;
        }
      }
    }

    records = new EncodedRecord[allRecords.size()];
    signerIndexes = new int[records.length][];
    ByteWriter buffer = new ByteWriter();
    long size = 10L * words.length + 20L * starts.length + 8L * records.length;
    for (int index = 0; index < records.length; index++) {
      if (isNeeded[index]) {
        var record = new EncodedRecord(header, index, allRecords.get(index), buffer);
        int[] signers = allRecords.get(index).attestation().listNodeIndexes(snapshot);
        records[index] = record;
        signerIndexes[index] = signers;
        size += RECORD_OVERHEAD_BYTES + record.encoding.length + 4L * signers.length;
      }
    }
    byteCount = Ints.saturatedCast(size);
  }

  /** Returns the slot of each word of each record, or -1 if it has no ballot on {@code numbers}. */
  private static int[] findSlots(List<RangeRecord> records, NumberSet numbers) {
    LongToIntFunction findSlot = numbers.createSlotFinder();
    int[] slots = new int[records.stream().mapToInt(record -> record.choices().wordCount()).sum()];
    int position = 0;
    for (RangeRecord record : records) {
      RangeChoices choices = record.choices();
      for (int item = 0; item < choices.wordCount(); item++) {
        int slot = findSlot.applyAsInt(choices.getWordIndex(item));
        slots[position++] =
            slot >= 0 && ChoiceWords.selectChoices(choices.getWord(item), numbers.marks[slot]) != 0
                ? slot
                : -1;
      }
    }
    return slots;
  }

  public BlockHeader header() {
    return header;
  }

  /** Returns about its size in memory. */
  public int getByteCount() {
    return byteCount;
  }

  /** Returns the records of one node of the block's epoch with a ballot on {@code number}. */
  public List<EpochRecord> listRecords(long number, int nodeIndex) {
    List<EpochRecord> found = new ArrayList<>();
    visitBallots(
        number,
        (recordIndex, _) -> {
          if (Ints.contains(getSignerIndexes(recordIndex), nodeIndex)) {
            found.add(getRecord(recordIndex).decode());
          }
          return true;
        });
    return found;
  }

  EncodedRecord getRecord(int recordIndex) {
    return requireNonNull(records[recordIndex]);
  }

  int[] getSignerIndexes(int recordIndex) {
    return requireNonNull(signerIndexes[recordIndex]);
  }

  /** Visits the records with a ballot on {@code number}, in order. */
  void visitBallots(long number, BallotVisitor visitor) {
    int slot = Arrays.binarySearch(numbers.wordIndexes, ChoiceWords.getWordIndex(number));
    if (slot < 0) {
      return;
    }
    long mask = 3 * ChoiceWords.getMark(number);
    for (int offset = starts[slot]; offset < starts[slot + 1]; offset++) {
      long word = words[offset];
      if ((word & mask) != 0
          && !visitor.visitBallot(recordIndexes[offset], ChoiceWords.getChoice(word, number))) {
        return;
      }
    }
  }
}
