package coop.cirrane.consensus.ballotsigning;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A journal of encoded records and a store, whose writes can fail before or after they persist. */
final class MemoryDisk implements BallotJournal, ChoiceStore {
  static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  final List<byte[]> records = new ArrayList<>();
  final Map<Map.Entry<Integer, Long>, long[]> chunks = new HashMap<>();
  final Map<Digest, ChoiceVector> carriedChoices = new HashMap<>();
  boolean isCompactionDue;
  int journalWriteCount;
  int storeWriteCount;

  /** Each write has one step before it persists and one after. The step that reaches 0 crashes. */
  int stepsUntilCrash = -1;

  MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk();
    copy.records.addAll(records);
    copy.chunks.putAll(chunks);
    copy.carriedChoices.putAll(carriedChoices);
    return copy;
  }

  private void runWrite(Runnable write) {
    takeStep();
    write.run();
    takeStep();
  }

  private void takeStep() {
    if (stepsUntilCrash-- == 0) {
      throw new CrashException();
    }
  }

  @Override
  public void replay(Consumer<BallotJournalRecord> consumer) {
    records.forEach(bytes -> consumer.accept(ByteReader.decode(bytes, BallotJournalRecord::read)));
  }

  @Override
  public void append(List<BallotJournalRecord> added) {
    journalWriteCount++;
    runWrite(() -> added.forEach(record -> records.add(record.encode())));
  }

  @Override
  public boolean isCompactionDue() {
    return isCompactionDue;
  }

  @Override
  public void replace(List<BallotJournalRecord> replacement) {
    journalWriteCount++;
    runWrite(
        () -> {
          records.clear();
          replacement.forEach(record -> records.add(record.encode()));
          isCompactionDue = false;
        });
  }

  @Override
  public long[] readChunk(int voterNumber, long chunkIndex) {
    return chunks
        .getOrDefault(Map.entry(voterNumber, chunkIndex), new long[WORDS_PER_CHUNK])
        .clone();
  }

  @Override
  public void writeChunks(int voterNumber, Map<Long, long[]> chunksByIndex) {
    storeWriteCount++;
    runWrite(
        () ->
            chunksByIndex.forEach(
                (index, words) -> chunks.put(Map.entry(voterNumber, index), words.clone())));
  }

  @Override
  public Optional<ChoiceVector> findCarriedChoices(Digest openingHash) {
    return Optional.ofNullable(carriedChoices.get(openingHash));
  }

  @Override
  public void prune(int voterNumber, long firstChunkIndex) {
    storeWriteCount++;
    runWrite(
        () ->
            chunks
                .keySet()
                .removeIf(key -> key.getKey() < voterNumber || key.getValue() < firstChunkIndex));
  }
}
