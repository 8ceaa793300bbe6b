package coop.cirrane.consensus.ballotsigning;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.ChoiceWords;
import java.util.Map;
import java.util.Optional;

/**
 * The choices on final numbers that have left the journal. A write is atomic, returns after its
 * sync, and throws if it fails. A read throws rather than return blanks for damaged choices.
 */
public interface ChoiceStore {
  /** A chunk holds the {@link ChoiceWords words} of 1,024 numbers. */
  int WORDS_PER_CHUNK = 32;

  /** Returns a new array of {@link #WORDS_PER_CHUNK} words, which are blank if none was written. */
  long[] readChunk(int voterNumber, long chunkIndex);

  void writeChunks(int voterNumber, Map<Long, long[]> chunksByIndex);

  /** Returns the choices that a journal of rules versions 1 to 3 held on a batch, by position. */
  Optional<ChoiceVector> findCarriedChoices(Digest openingHash);

  /**
   * Removes the carried choices, the chunks of lower voter numbers, and the chunks below {@code
   * firstChunkIndex}, which is positive.
   */
  void prune(int voterNumber, long firstChunkIndex);
}
