package coop.cirrane.ledger.values;

import static coop.cirrane.ledger.values.ValueModel.toBuffer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.ValueHashes;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateTable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that one block changes do not grow with the schedules of its keys. */
class LongScheduleTest {
  private static final int EARLIER_VALUE_PREFIX = 0x34;
  private static final int SEGMENT_PREFIX = 0x36;
  private static final int DELETION_PREFIX = 0x37;
  private static final long FIRST_START_MS = 100_000;

  private final ValueModel model = new ValueModel(1 << 20);

  private static List<ValueKey> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> new ValueKey("a", "k" + index)).toList();
  }

  private void commitSchedules(List<ValueKey> keys, int versionCount) {
    Editor editor = model.store.load().edit(model.timestampMs);
    for (ValueKey key : keys) {
      for (int index = 0; index < versionCount; index++) {
        model.put(editor, key, OptionalLong.of(FIRST_START_MS + index));
      }
    }
    model.commit(editor.build());
  }

  private ValueMap buildBlock(ValueMap parent, List<ValueKey> keys, OptionalLong effectiveMs) {
    Editor editor = parent.edit(model.timestampMs);
    keys.forEach(key -> model.put(editor, key, effectiveMs));
    return editor.build();
  }

  private int countRows(int prefix) {
    List<byte[]> keys = new ArrayList<>();
    StateTable.openActive(model.rows)
        .scanState(
            new byte[] {(byte) prefix},
            new byte[] {(byte) (prefix + 1)},
            (key, _) -> keys.add(key));
    return keys.size();
  }

  @ParameterizedTest(name = "effectiveMs={0}")
  @ValueSource(longs = {0, FIRST_START_MS})
  void cancelledSchedulesAreDeletedOverSeveralBlocksAndRestarts(long effectiveMs) {
    List<ValueKey> keys = createKeys(150);
    commitSchedules(keys, ValueMap.MAX_SCHEDULED_VERSIONS);

    List<ValueKey> writtenKeys = keys;
    for (int height = 0; height < 4; height++, writtenKeys = List.of()) {
      assertTrue(countRows(EARLIER_VALUE_PREFIX) > 0);
      ValueMap map = buildBlock(model.store.load(), writtenKeys, OptionalLong.of(effectiveMs));
      int changeCount = map.listChanges().size();
      assertTrue(changeCount < 17_500, "changeCount=" + changeCount);
      model.commit(map);
      model.restart();
      keys.forEach(this::checkSchedule);
    }
    assertEquals(0, countRows(EARLIER_VALUE_PREFIX) + countRows(SEGMENT_PREFIX));
    assertEquals(1, countRows(DELETION_PREFIX));
  }

  @Test
  void theQueueWaitsWhileManyBlocksAreNotFinal() {
    List<ValueKey> keys = createKeys(50);
    commitSchedules(keys, ValueMap.MAX_SCHEDULED_VERSIONS);
    ValueMap tip = model.store.load();
    for (int count = 0; count < 8; count++) {
      tip = buildBlock(tip, List.of(), OptionalLong.empty());
    }
    tip = buildBlock(tip, keys, OptionalLong.empty());
    assertEquals(List.of(), buildBlock(tip, List.of(), OptionalLong.empty()).listChanges());
  }

  @Test
  void anAppendedVersionStoresAFractionOfItsSchedule() {
    List<ValueKey> keys = createKeys(1);
    for (int index = 0; index < 2 * ValueMap.MAX_SCHEDULED_VERSIONS; index++) {
      model.timestampMs = FIRST_START_MS + index - ValueMap.MAX_SCHEDULED_VERSIONS;
      ValueMap map = buildBlock(model.store.load(), keys, OptionalLong.of(FIRST_START_MS + index));
      int byteCount =
          map.listChanges().stream()
              .mapToInt(change -> change instanceof StateChange.Put put ? put.value().length : 0)
              .sum();
      assertTrue(byteCount < 3_000, "byteCount=" + byteCount);
      model.commit(map);
    }
    checkSchedule(keys.getFirst());
  }

  /** The segments are deleted meanwhile, so a read of one would throw. */
  @Test
  void anAppendReadsNoSegmentAndGivesTheRootOfARewrite() {
    List<ValueKey> keys = createKeys(1);
    commitSchedules(keys, 330);
    StateTable table = StateTable.openActive(model.rows);
    List<StateChange> segments = new ArrayList<>();
    table.scanState(
        new byte[] {SEGMENT_PREFIX},
        new byte[] {DELETION_PREFIX},
        (key, row) -> segments.add(table.createPut(key, row)));
    model.rows.writeState(
        List.of(
            table.createDeleteRange(new byte[] {SEGMENT_PREFIX}, new byte[] {DELETION_PREFIX})));
    model.restart();
    for (int index = 330; index < ValueMap.MAX_SCHEDULED_VERSIONS; index++) {
      model.commitPut(keys.getFirst(), OptionalLong.of(FIRST_START_MS + index));
    }
    ValueKey key = keys.getFirst();
    OptionalLong laterMs = OptionalLong.of(2 * FIRST_START_MS);
    ValueMap map = model.store.load();
    assertTrue(
        map.edit(FIRST_START_MS - 1).checkPut("a", toBuffer(key.key()), laterMs).isPresent());
    assertTrue(map.edit(FIRST_START_MS).checkPut("a", toBuffer(key.key()), laterMs).isEmpty());

    model.rows.writeState(segments);
    model.restart();
    assertEquals(ValueMap.MAX_SCHEDULED_VERSIONS - 1, checkSchedule(key));
  }

  @Test
  void aWholeScheduleInOneRowOfRelease04Continues() {
    List<ValueKey> keys = createKeys(1);
    ValueKey key = keys.getFirst();
    model.commitPut(key, OptionalLong.empty());
    commitSchedules(keys, 300);
    List<KeyValue> versions = model.versionsByKey.get(key);
    ByteWriter row = new ByteWriter();
    new KeyRecord(
            versions.subList(0, 300).stream().map(LongScheduleTest::toVersion).toList(),
            false,
            toVersion(versions.getLast()),
            versions.getLast().value().getBytes(StandardCharsets.UTF_8))
        .writeRow(row);
    StateTable table = StateTable.openActive(model.rows);
    model.rows.writeState(
        List.of(
            table.createPut(RowKeys.forRecord(key.toBytes()), row.toBytes()),
            table.createDeleteRange(new byte[] {SEGMENT_PREFIX}, new byte[] {DELETION_PREFIX})));
    model.restart();

    checkSchedule(key);
    model.commitPut(key, OptionalLong.of(FIRST_START_MS + 200));
    assertEquals(201, checkSchedule(key));
    assertEquals(201, countRows(EARLIER_VALUE_PREFIX));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void randomSchedulesEqualTheModelsAndLeaveNoObsoleteRow(long seed) {
    Random random = new Random(seed);
    List<ValueKey> keys = createKeys(2);
    long[] startsMs = {0, 0};
    Deque<ValueMap> pending = new ArrayDeque<>();
    ValueMap tip = model.store.load();
    int maxEarlierCount = 0;
    for (int height = 0; height < 120; height++) {
      model.timestampMs += random.nextInt(20) == 0 ? 100 : random.nextInt(4);
      Editor editor = tip.edit(model.timestampMs);
      for (int count = random.nextInt(50); count > 0; count--) {
        int index = random.nextInt(keys.size());
        ValueKey key = keys.get(index);
        startsMs[index] =
            Math.max(model.timestampMs, startsMs[index])
                + (random.nextInt(100) == 0 ? -random.nextInt(120) : 1);
        OptionalLong effectiveMs = OptionalLong.of(startsMs[index]);
        if (editor.checkPut(key.type(), toBuffer(key.key()), effectiveMs).isEmpty()) {
          model.put(editor, key, effectiveMs);
        }
      }
      tip = editor.build();
      pending.add(tip);
      if (height % 4 == 3) {
        while (!pending.isEmpty()) {
          model.commit(pending.remove());
        }
        model.restart();
        tip = model.store.load();
        int earlierCount = keys.stream().mapToInt(this::checkSchedule).sum();
        assertEquals(earlierCount, countRows(EARLIER_VALUE_PREFIX));
        assertTrue(countRows(SEGMENT_PREFIX) <= earlierCount / 32 + keys.size());
        maxEarlierCount = Math.max(maxEarlierCount, earlierCount);
      }
    }
    assertTrue(maxEarlierCount > 200, "maxEarlierCount=" + maxEarlierCount);
  }

  private static ValueVersion toVersion(KeyValue value) {
    return new ValueVersion(
        value.version(),
        value.ledgerIndex(),
        value.changedMs(),
        value.effectiveMs(),
        Digest.hash(value.value().getBytes(StandardCharsets.UTF_8)));
  }

  /** Compares the value at every seventh start with the model's. Returns the earlier count. */
  private int checkSchedule(ValueKey key) {
    ValueMap map = model.store.load();
    LeafSummary stored = TreeUpdate.start(map.tree, map::findRow).findLeaf(key.toBytes());
    assertEquals(
        RecordWriter.readRecord(map::findRow, key.toBytes(), stored)
            .hashLeaf(key.toBytes(), new ValueHashes()),
        stored.hash());
    ValueProver prover = model.store.findProver(model.rows.openSnapshot()).orElseThrow();
    KeyValue latest = model.versionsByKey.get(key).getLast();
    long endMs = Math.max(model.timestampMs, latest.effectiveMs().orElse(0));
    int earlierCount = 0;
    for (long timeMs = Math.max(model.timestampMs, endMs - 600); timeMs <= endMs; timeMs += 7) {
      List<KeyLeaf> leaves =
          prover
              .proveValue(new ValueQuery.Value(key, OptionalLong.of(timeMs)), model.timestampMs)
              .leaves();
      KeyLeaf leaf =
          leaves.stream().filter(found -> found.key().equals(key)).findAny().orElseThrow();
      Optional<String> value =
          leaf.value().or(() -> leaf.earlier().flatMap(KeyLeaf.Earlier::value));
      assertEquals(model.findInForce(key, timeMs).map(KeyValue::value), value);
      earlierCount = leaf.earlierCount();
    }
    return earlierCount;
  }
}
