package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The records of one final block, prepared for {@link RecordSelector}. A node keeps it while it
 * serves the receipts of the block's proposals. Thread-safe.
 */
public final class RecordedBlock {
  /** The index covers the highest words only: 65,536 numbers, or 20 s of the peak. */
  private static final int MAX_INDEXED_WORD_COUNT = 2_048;

  private final BlockHeader header;
  private final List<RangeRecord> records;
  private final int[][] signerIndexes;
  private final long[] anchorHeights;
  private final Supplier<WordIndex> wordIndex;

  /** Receives the ballots of a block on one number, and returns whether it needs more. */
  @FunctionalInterface
  interface BallotVisitor {
    boolean visitBallot(int recordIndex, Choice choice);
  }

  /** The words of all records by word index: those of one lie from its start to the next one's. */
  private static final class WordIndex {
    final long firstWordIndex;
    final int[] starts;
    final long[] words;
    final int[] recordIndexes;

    WordIndex(List<RangeRecord> records) {
      long lowest = Long.MAX_VALUE;
      long end = 0;
      for (RangeRecord record : records) {
        RangeChoices choices = record.choices();
        lowest = Math.min(lowest, choices.getWordIndex(0));
        end = Math.max(end, choices.getWordIndex(choices.wordCount() - 1) + 1);
      }
      firstWordIndex = Math.clamp(lowest, end - MAX_INDEXED_WORD_COUNT, end);
      starts = new int[(int) (end - firstWordIndex) + 1];
      for (RangeRecord record : records) {
        RangeChoices choices = record.choices();
        for (int item = choices.findListIndex(firstWordIndex); item < choices.wordCount(); item++) {
          starts[(int) (choices.getWordIndex(item) - firstWordIndex) + 1]++;
        }
      }
      for (int offset = 1; offset < starts.length; offset++) {
        starts[offset] += starts[offset - 1];
      }
      words = new long[starts[starts.length - 1]];
      recordIndexes = new int[words.length];
      int[] nextSlots = starts.clone();
      for (int recordIndex = 0; recordIndex < records.size(); recordIndex++) {
        RangeChoices choices = records.get(recordIndex).choices();
        for (int item = choices.findListIndex(firstWordIndex); item < choices.wordCount(); item++) {
          int slot = nextSlots[(int) (choices.getWordIndex(item) - firstWordIndex)]++;
          words[slot] = choices.getWord(item);
          recordIndexes[slot] = recordIndex;
        }
      }
    }
  }

  /**
   * @param snapshot that of the block's epoch
   * @param records all of the block's records, in order
   */
  public RecordedBlock(BlockHeader header, Snapshot snapshot, List<RangeRecord> records) {
    checkArgument(
        header.snapshotHash().equals(snapshot.hash()),
        "snapshot must be that of epoch %s",
        header.epoch());
    this.header = header;
    this.records = List.copyOf(records);
    wordIndex = Suppliers.memoize(() -> new WordIndex(this.records));
    anchorHeights = records.stream().mapToLong(record -> record.anchor().height()).toArray();
    signerIndexes = new int[records.size()][];
    Arrays.setAll(signerIndexes, item -> records.get(item).attestation().listNodeIndexes(snapshot));
  }

  BlockHeader header() {
    return header;
  }

  List<RangeRecord> records() {
    return records;
  }

  long getAnchorHeight(int recordIndex) {
    return anchorHeights[recordIndex];
  }

  int[] getSignerIndexes(int recordIndex) {
    return signerIndexes[recordIndex];
  }

  /** Visits the records with a ballot on {@code number}, in order. */
  void visitBallots(long number, BallotVisitor visitor) {
    WordIndex index = wordIndex.get();
    long offset = ChoiceWords.getWordIndex(number) - index.firstWordIndex;
    if (offset < 0) {
      for (int recordIndex = 0; recordIndex < records.size(); recordIndex++) {
        Choice choice = records.get(recordIndex).choices().get(number);
        if (choice != Choice.BLANK && !visitor.visitBallot(recordIndex, choice)) {
          return;
        }
      }
    } else if (offset < index.starts.length - 1) {
      long mask = 3 * ChoiceWords.getMark(number);
      for (int slot = index.starts[(int) offset]; slot < index.starts[(int) offset + 1]; slot++) {
        long word = index.words[slot];
        if ((word & mask) != 0
            && !visitor.visitBallot(
                index.recordIndexes[slot], ChoiceWords.getChoice(word, number))) {
          return;
        }
      }
    }
  }
}
