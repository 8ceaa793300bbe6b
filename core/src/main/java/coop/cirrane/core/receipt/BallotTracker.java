package coop.cirrane.core.receipt;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EncodedBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.VoterAttestation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Appends the ballots of consecutive blocks to one {@link BallotList} per tracked proposal. The
 * work per ballot does not depend on how long a proposal is open. Not thread-safe.
 */
public final class BallotTracker {
  /** Covers the last 20 s of twice the peak. */
  private static final int CACHE_SLOT_COUNT = 4_096;

  private static final long NO_WORD_INDEX = -1;

  /** The tracked numbers of one {@link ChoiceWords word}. */
  private static final class TrackedWord {
    final @Nullable BallotList[] lists = new BallotList[ChoiceWords.NUMBERS_PER_WORD];
    final long[] deadlinesMs = new long[ChoiceWords.NUMBERS_PER_WORD];
    long marks;
  }

  /** The memory that one block has added: that of its retained records, and that of the lists. */
  public record Growth(long recordByteCount, long listByteCount) {}

  private final Map<Long, TrackedWord> wordsByIndex = new HashMap<>();

  /** A direct-mapped cache of {@link #wordsByIndex}, since hundreds of records share each word. */
  private final long[] cachedIndexes = new long[CACHE_SLOT_COUNT];

  private final @Nullable TrackedWord[] cachedWords = new TrackedWord[CACHE_SLOT_COUNT];

  public BallotTracker() {
    Arrays.fill(cachedIndexes, NO_WORD_INDEX);
  }

  public boolean isEmpty() {
    return wordsByIndex.isEmpty();
  }

  /** Returns the list to which later blocks, up to the deadline, add ballots on {@code number}. */
  public BallotList trackNumber(long number, long deadlineMs, int expectedCount) {
    long wordIndex = ChoiceWords.getWordIndex(number);
    TrackedWord word = wordsByIndex.computeIfAbsent(wordIndex, _ -> new TrackedWord());
    cachedIndexes[getSlot(wordIndex)] = NO_WORD_INDEX;
    BallotList list = new BallotList(expectedCount);
    int offset = (int) (number % ChoiceWords.NUMBERS_PER_WORD);
    word.lists[offset] = list;
    word.deadlinesMs[offset] = deadlineMs;
    word.marks |= ChoiceWords.getMark(number);
    return list;
  }

  public void untrackNumber(long number) {
    long wordIndex = ChoiceWords.getWordIndex(number);
    TrackedWord word = wordsByIndex.get(wordIndex);
    if (word != null) {
      word.lists[(int) (number % ChoiceWords.NUMBERS_PER_WORD)] = null;
      word.marks &= ~ChoiceWords.getMark(number);
      if (word.marks == 0) {
        wordsByIndex.remove(wordIndex);
        cachedIndexes[getSlot(wordIndex)] = NO_WORD_INDEX;
      }
    }
  }

  /** {@code snapshot} is that of the block's epoch. */
  public Growth addBlock(BlockHeader header, Snapshot snapshot, EncodedBody body) {
    BlockScan scan = new BlockScan(header, snapshot);
    body.visitRecords(scan::scanRecord);
    return new Growth(scan.recordByteCount, scan.listByteCount);
  }

  /** Decodes only the tracked words, and copies only the records with a ballot in them. */
  private final class BlockScan implements RangeChoices.WordFilter {
    private final BlockHeader header;
    private final Snapshot snapshot;
    private int recordIndex;
    long recordByteCount;
    long listByteCount;

    /** The present record's words with a tracked ballot, followed by the last needed one. */
    private @Nullable TrackedWord[] trackedWords = new TrackedWord[128];

    private long[] words = new long[trackedWords.length];
    private int wordCount;

    BlockScan(BlockHeader header, Snapshot snapshot) {
      this.header = header;
      this.snapshot = snapshot;
    }

    void scanRecord(Anchor anchor, ByteReader reader) {
      int startOffset = reader.getOffset();
      wordCount = 0;
      int totalWordCount = RangeChoices.scanWords(reader, this);
      int tableSize = SharedTable.getRecordSize(reader.getOffset() - startOffset, totalWordCount);
      VoterAttestation attestation = VoterAttestation.read(reader);
      if (wordCount > 0) {
        addBallots(
            new EncodedRecord(
                header,
                recordIndex,
                anchor,
                reader.copySince(startOffset),
                tableSize,
                attestation.listNodeIndexes(snapshot)));
      }
      recordIndex++;
    }

    @Override
    public boolean needsWord(long wordIndex) {
      TrackedWord tracked = findWord(wordIndex);
      if (tracked == null) {
        return false;
      }
      trackedWords[wordCount] = tracked;
      return true;
    }

    @Override
    public void addWord(long word) {
      words[wordCount] =
          ChoiceWords.selectChoices(word, requireNonNull(trackedWords[wordCount]).marks);
      if (words[wordCount] != 0 && ++wordCount == words.length) {
        words = Arrays.copyOf(words, 2 * wordCount);
        trackedWords = Arrays.copyOf(trackedWords, 2 * wordCount);
      }
    }

    private void addBallots(EncodedRecord record) {
      recordByteCount += record.getByteCount();
      for (int index = 0; index < wordCount; index++) {
        TrackedWord tracked = requireNonNull(trackedWords[index]);
        long word = words[index];
        for (long marks = ChoiceWords.markBallots(word); marks != 0; marks &= marks - 1) {
          int shift = Long.numberOfTrailingZeros(marks);
          if (header.timestampMs() <= tracked.deadlinesMs[shift / 2]) {
            listByteCount +=
                requireNonNull(tracked.lists[shift / 2])
                    .addBallot(record, (int) (word >>> shift) & 3);
          }
        }
      }
    }
  }

  private @Nullable TrackedWord findWord(long wordIndex) {
    int slot = getSlot(wordIndex);
    if (cachedIndexes[slot] != wordIndex) {
      cachedIndexes[slot] = wordIndex;
      cachedWords[slot] = wordsByIndex.get(wordIndex);
    }
    return cachedWords[slot];
  }

  private static int getSlot(long wordIndex) {
    return (int) wordIndex & (CACHE_SLOT_COUNT - 1);
  }
}
