package coop.cirrane.ledger.values;

import static coop.cirrane.ledger.values.ValueModel.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MapImportTest {
  private final ValueModel source = new ValueModel(60_000);
  private final ValueModel target = new ValueModel(20_000);
  private final StateTable table = StateTable.openActive(target.rows);

  private ValueProver getProver() {
    return source.store.findProver(source.rows.openSnapshot()).orElseThrow();
  }

  /** Returns the size of the largest chunk. */
  private int finishImport(MapImport mapImport) {
    int maxByteCount = 0;
    while (!mapImport.isComplete()) {
      ChunkRequest request = ByteReader.decode(mapImport.getRequest().encode(), ChunkRequest::read);
      byte[] chunk = getProver().exportChunk(request).encode();
      maxByteCount = Math.max(maxByteCount, chunk.length);
      target.rows.writeState(mapImport.addChunk(ByteReader.decode(chunk, MapChunk::read)));
    }
    return maxByteCount;
  }

  private void checkSameContents() {
    ValueProver copy = ValueProver.load(table);
    assertEquals(getProver().root(), copy.root());
    for (long timeMs = source.timestampMs; timeMs < source.timestampMs + 40; timeMs += 3) {
      ValueQuery.Keys query =
          new ValueQuery.Keys(Optional.empty(), Optional.empty(), 1_000, OptionalLong.empty());
      assertEquals(getProver().proveKeys(query, timeMs), copy.proveKeys(query, timeMs));
    }
  }

  @ParameterizedTest(name = "blockCount={0}, keyCount={1}, chunkByteCount={2}")
  @CsvSource({
    "0, 1, 1",
    "2, 1, 1",
    "9, 28, 1",
    "60, 3000, 1",
    "60, 3000, 5000",
    "60, 3000, 1048576"
  })
  void aCopyHasTheSameContentsAndTheSameLaterRoots(
      int blockCount, int keyCount, int chunkByteCount) {
    source.commitRandomBlocks(new Random(1), blockCount, keyCount, 40);
    finishImport(new MapImport(table, getProver().root(), chunkByteCount));
    checkSameContents();

    source.versionsByKey.forEach(
        (key, versions) -> target.versionsByKey.put(key, new ArrayList<>(versions)));
    target.timestampMs = source.timestampMs;
    target.nextLedgerIndex = source.nextLedgerIndex;
    source.commitPut(new ValueKey("A", "least"), OptionalLong.empty());
    target.commitPut(new ValueKey("A", "least"), OptionalLong.empty());
    source.commitRandomBlocks(new Random(2), 30, 9_000, 40);
    target.commitRandomBlocks(new Random(2), 30, 9_000, 40);
    checkSameContents();
  }

  @Test
  void theLargestKeyIsSplitOverChunks() {
    source.valuePadding = "x".repeat(16_300);
    for (int index = 0; index < ValueMap.MAX_SCHEDULED_VERSIONS; index++) {
      source.commitPut(new ValueKey("a", "k"), OptionalLong.of(source.timestampMs + 1 + index));
    }
    int byteCount =
        finishImport(new MapImport(table, getProver().root(), ChunkRequest.MAX_BYTE_COUNT));
    assertTrue(byteCount < ChunkRequest.MAX_BYTE_COUNT + (96 << 10));
    checkSameContents();
  }

  @Test
  void refusesSkippedRepeatedShortAndForeignChunksAndThenContinues() {
    source.commitRandomBlocks(new Random(3), 20, 500, 40);
    ValueProver stale = getProver();
    source.commitRandomBlocks(new Random(4), 1, 500, 1);
    ValueProver prover = getProver();
    MapImport mapImport = new MapImport(table, prover.root(), 4_000);
    byte[] laterKey = source.versionsByKey.lastKey().toBytes();
    MapChunk later = prover.exportChunk(new ChunkRequest(laterKey, 0, 4_000));
    assertRefused("does not start", () -> mapImport.addChunk(later));
    MapChunk first = prover.exportChunk(mapImport.getRequest());
    target.rows.writeState(mapImport.addChunk(first));

    ChunkRequest request = mapImport.getRequest();
    assertRefused("does not start", () -> mapImport.addChunk(first));
    assertRefused("does not start", () -> mapImport.addChunk(later));
    assertRefused("value_root", () -> mapImport.addChunk(stale.exportChunk(request)));
    ChunkRequest smaller = new ChunkRequest(request.lastKey(), request.valueCount(), 1_000);
    assertRefused("smaller", () -> mapImport.addChunk(prover.exportChunk(smaller)));
    MapChunk next = prover.exportChunk(request);
    assertRefused(
        "lacks an earlier value",
        () -> mapImport.addChunk(new MapChunk(next.path, next.items, List.of())));
    assertRefused(
        "does not start", () -> mapImport.addChunk(new MapChunk(next.path, List.of(), List.of())));
    List<byte[]> extraValues = new ArrayList<>(next.earlierValues);
    extraValues.addAll(Collections.nCopies(50, new byte[1]));
    assertRefused(
        "earlier value",
        () -> mapImport.addChunk(new MapChunk(next.path, next.items, extraValues)));
    assertEquals(MerkleHashes.EMPTY_ROOT, ValueProver.load(table).root());
    finishImport(mapImport);
    checkSameContents();

    target.rows.writeState(List.of(MapImport.createDeletion(table)));
    List<byte[]> keys = new ArrayList<>();
    table.scanState(new byte[] {0}, new byte[] {-1}, (key, _) -> keys.add(key));
    assertEquals(List.of(), keys);
  }

  @Test
  void refusesEveryAlteredByteOfAChunk() {
    source.commitRandomBlocks(new Random(5), 10, 100, 20);
    MapImport mapImport = new MapImport(table, getProver().root(), 1_500);
    target.rows.writeState(mapImport.addChunk(getProver().exportChunk(mapImport.getRequest())));
    byte[] original = getProver().exportChunk(mapImport.getRequest()).encode();
    for (int bitIndex = 0; bitIndex < original.length * Byte.SIZE; bitIndex += 3) {
      byte[] altered = original.clone();
      altered[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      RuntimeException refusal =
          assertThrows(
              RuntimeException.class,
              () -> mapImport.addChunk(ByteReader.decode(altered, MapChunk::read)));
      assertTrue(refusal instanceof DecodingException || refusal instanceof VerificationException);
    }
    finishImport(mapImport);
    checkSameContents();
  }

  @Test
  void survivesFuzzedChunksAndRequests() {
    source.commitRandomBlocks(new Random(6), 10, 100, 20);
    ValueProver prover = getProver();
    ChunkRequest request = new ChunkRequest(source.versionsByKey.firstKey().toBytes(), 1, 1_500);
    Fuzzer.fuzzBinary(
        prover.exportChunk(request).encode(),
        new Random(7),
        2_000,
        input -> ByteReader.decode(input, MapChunk::read));
    Fuzzer.fuzzBinary(
        request.encode(),
        new Random(8),
        500,
        input -> {
          ChunkRequest decoded = ByteReader.decode(input, ChunkRequest::read);
          prover.exportChunk(new ChunkRequest(decoded.lastKey(), decoded.valueCount(), 1));
        });
  }
}
