package coop.cirrane.consensus.ballotsigning;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** One voter's choices on final numbers: a write-back cache of the {@link ChoiceStore}. */
final class FinalChoices {
  /** 512 KiB, which fill in 12 minutes at 3,000 proposals a second. */
  static final int MAX_CACHED_CHUNK_COUNT = 2_048;

  private static final int WORDS_PER_CHUNK = ChoiceStore.WORDS_PER_CHUNK;

  private final ChoiceStore store;
  private final int voterNumber;
  private final Map<Long, long[]> cachedChunks = new HashMap<>();

  /** The cached chunks with choices that only the journal holds. */
  private final SortedMap<Long, long[]> dirtyChunks = new TreeMap<>();

  private long prunedChunkCount;

  FinalChoices(ChoiceStore store, int voterNumber) {
    this.store = store;
    this.voterNumber = voterNumber;
  }

  int voterNumber() {
    return voterNumber;
  }

  long getWord(long wordIndex) {
    return getChunk(wordIndex)[(int) (wordIndex % WORDS_PER_CHUNK)];
  }

  /** Sets the choices of {@code word} on the numbers that are blank. */
  void fillBlanks(long wordIndex, long word) {
    long addedWord = word == 0 ? 0 : selectNewChoices(getWord(wordIndex), word);
    if (addedWord != 0) {
      long[] chunk = getChunk(wordIndex);
      chunk[(int) (wordIndex % WORDS_PER_CHUNK)] |= addedWord;
      dirtyChunks.put(wordIndex / WORDS_PER_CHUNK, chunk);
    }
  }

  /** Returns the choices of {@code word} on the numbers that are blank in {@code earlierWord}. */
  static long selectNewChoices(long earlierWord, long word) {
    return word ^ ChoiceWords.selectChoices(word, ChoiceWords.markBallots(earlierWord));
  }

  private long[] getChunk(long wordIndex) {
    return cachedChunks.computeIfAbsent(
        wordIndex / WORDS_PER_CHUNK, chunkIndex -> store.readChunk(voterNumber, chunkIndex));
  }

  /** Empties a full cache. A stored choice that the journal still lacks binds, which is safe. */
  void trimCache() {
    if (cachedChunks.size() > MAX_CACHED_CHUNK_COUNT) {
      if (!dirtyChunks.isEmpty()) {
        store.writeChunks(voterNumber, dirtyChunks);
      }
      dirtyChunks.clear();
      cachedChunks.clear();
    }
  }

  /** Removes the stored chunks whose numbers are all below {@code floorNumber}. */
  void pruneStore(long floorNumber) {
    long chunkCount = ChoiceWords.getWordIndex(floorNumber) / WORDS_PER_CHUNK;
    if (chunkCount > prunedChunkCount) {
      store.prune(voterNumber, chunkCount);
      prunedChunkCount = chunkCount;
    }
  }

  /** Returns the choices that the store lacks. */
  List<RangeChoices> listUnstoredChoices() {
    List<RangeChoices> choices = new ArrayList<>();
    dirtyChunks.forEach(
        (chunkIndex, words) ->
            collectChoices(chunkIndex * WORDS_PER_CHUNK, words).ifPresent(choices::add));
    return choices;
  }

  /** Returns consecutive words as choices, or empty if all are blank. They must fit one record. */
  static Optional<RangeChoices> collectChoices(long firstWordIndex, long[] words) {
    RangeChoices.Builder builder = new RangeChoices.Builder();
    for (int offset = 0; offset < words.length; offset++) {
      checkState(
          builder.tryAddWord(firstWordIndex + offset, words[offset]),
          "%s words exceed a record",
          words.length);
    }
    return builder.isEmpty() ? Optional.empty() : Optional.of(builder.build());
  }
}
