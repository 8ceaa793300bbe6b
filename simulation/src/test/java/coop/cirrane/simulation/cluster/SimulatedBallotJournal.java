package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.ballotsigning.BallotJournal;
import coop.cirrane.consensus.ballotsigning.BallotJournalRecord;
import coop.cirrane.consensus.ballotsigning.ChoiceStore;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The ballot signer's part of a disk. Every write is durable at once. */
final class SimulatedBallotJournal implements BallotJournal, ChoiceStore {
  /** Low, so that short runs move choices into the store. */
  private static final int COMPACTION_APPEND_COUNT = 64;

  private record ChunkKey(int voterNumber, long chunkIndex) {}

  private final List<byte[]> records = new ArrayList<>();
  private final Map<ChunkKey, long[]> chunks = new HashMap<>();
  private final Map<Digest, ChoiceVector> carriedChoices = new HashMap<>();
  private int appendCount;
  private long writeCount;

  SimulatedBallotJournal copy() {
    SimulatedBallotJournal image = new SimulatedBallotJournal();
    image.records.addAll(records);
    image.chunks.putAll(chunks);
    image.carriedChoices.putAll(carriedChoices);
    return image;
  }

  /** Stands for the conversion of a journal of rules versions 1 to 3. */
  void addCarriedChoices(Digest openingHash, ChoiceVector choices) {
    carriedChoices.put(openingHash, choices);
  }

  long getWriteCount() {
    return writeCount;
  }

  @Override
  public void replay(Consumer<BallotJournalRecord> consumer) {
    records.forEach(bytes -> consumer.accept(ByteReader.decode(bytes, BallotJournalRecord::read)));
  }

  @Override
  public void append(List<BallotJournalRecord> added) {
    writeCount++;
    appendCount++;
    added.forEach(record -> records.add(record.encode()));
  }

  @Override
  public boolean isCompactionDue() {
    return appendCount >= COMPACTION_APPEND_COUNT;
  }

  @Override
  public void replace(List<BallotJournalRecord> replacement) {
    records.clear();
    append(replacement);
    appendCount = 0;
  }

  @Override
  public long[] readChunk(int voterNumber, long chunkIndex) {
    return chunks
        .getOrDefault(new ChunkKey(voterNumber, chunkIndex), new long[WORDS_PER_CHUNK])
        .clone();
  }

  @Override
  public void writeChunks(int voterNumber, Map<Long, long[]> chunksByIndex) {
    chunksByIndex.forEach(
        (index, words) -> chunks.put(new ChunkKey(voterNumber, index), words.clone()));
  }

  @Override
  public Optional<ChoiceVector> findCarriedChoices(Digest openingHash) {
    return Optional.ofNullable(carriedChoices.get(openingHash));
  }

  @Override
  public void prune(int voterNumber, long firstChunkIndex) {
    carriedChoices.clear();
    chunks
        .keySet()
        .removeIf(key -> key.voterNumber < voterNumber || key.chunkIndex < firstChunkIndex);
  }
}
