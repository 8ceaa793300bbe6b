package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;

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

/**
 * The records of one final block, encoded, and their ballots indexed by proposal number for {@link
 * RecordSelector}. Immutable.
 */
public final class RecordedBlock {
  private final BlockHeader header;
  private final NumberSet numbers;

  private final EncodedRecord[] records;

  /** The words of a slot of {@link #numbers} lie from its start to the next one's. */
  private final int[] starts;

  private final long[] words;
  private final char[] recordIndexes;
  private final int byteCount;

  /** Receives the ballots of a block on one number, and returns whether it needs more. */
  @FunctionalInterface
  interface BallotVisitor {
    boolean visitBallot(EncodedRecord record, Choice choice);
  }

  /**
   * @param snapshot that of the block's epoch
   * @param allRecords all of the block's records, in order
   */
  public RecordedBlock(BlockHeader header, Snapshot snapshot, List<RangeRecord> allRecords) {
    checkArgument(
        header.snapshotHash().equals(snapshot.hash()),
        "snapshot must be that of epoch %s",
        header.epoch());
    checkArgument(
        allRecords.size() <= Character.MAX_VALUE,
        "a block has at most 65535 records, got %s",
        allRecords.size());
    this.header = header;
    numbers = NumberSet.coverRecords(allRecords);
    starts = new int[numbers.wordIndexes.length + 1];
    int[] slots = findSlots(allRecords, numbers);
    for (int slot : slots) {
      starts[slot + 1]++;
    }
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    words = new long[starts[starts.length - 1]];
    recordIndexes = new char[words.length];
    int[] nextOffsets = starts.clone();
    for (int recordIndex = 0, position = 0; recordIndex < allRecords.size(); recordIndex++) {
      RangeChoices choices = allRecords.get(recordIndex).choices();
      for (int item = 0; item < choices.wordCount(); item++) {
        int slot = slots[position++];
        words[nextOffsets[slot]] = choices.getWord(item);
        recordIndexes[nextOffsets[slot]++] = (char) recordIndex;
      }
    }

    records = new EncodedRecord[allRecords.size()];
    ByteWriter buffer = new ByteWriter();
    long size = 10L * words.length + 20L * starts.length + 4L * records.length;
    for (int index = 0; index < records.length; index++) {
      records[index] = new EncodedRecord(header, snapshot, index, allRecords.get(index), buffer);
      size += records[index].getByteCount();
    }
    byteCount = Ints.saturatedCast(size);
  }

  /** Returns the slot of each word of each record. */
  private static int[] findSlots(List<RangeRecord> records, NumberSet numbers) {
    LongToIntFunction findSlot = numbers.createSlotFinder();
    int[] slots = new int[records.stream().mapToInt(record -> record.choices().wordCount()).sum()];
    int position = 0;
    for (RangeRecord record : records) {
      RangeChoices choices = record.choices();
      for (int item = 0; item < choices.wordCount(); item++) {
        slots[position++] = findSlot.applyAsInt(choices.getWordIndex(item));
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
        (record, _) -> {
          if (record.hasSigner(nodeIndex)) {
            found.add(record.decode());
          }
          return true;
        });
    return found;
  }

  /** Appends the ballots on {@code number} to {@code ballots}. */
  public void addBallots(long number, BallotList ballots) {
    visitBallots(
        number,
        (record, choice) -> {
          var _ = ballots.addBallot(record, choice.ordinal());
          return true;
        });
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
          && !visitor.visitBallot(
              records[recordIndexes[offset]], ChoiceWords.getChoice(word, number))) {
        return;
      }
    }
  }
}
