package coop.cirrane.ledger.values;

import static coop.cirrane.ledger.values.ValueModel.assertRefused;
import static coop.cirrane.ledger.values.ValueModel.toBuffer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.KeyVersion;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueMapTest {
  private static final ValueKey KEY = new ValueKey("tariff", "north");

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void rootsDependOnNeitherMemoryNorRestartsNorAbandonedBranches(long seed) {
    List<Digest> expected = runChain(seed, 24 << 20, false);
    for (int memoryByteCount : new int[] {0, 30_000, 150_000, 24 << 20}) {
      assertEquals(expected, runChain(seed, memoryByteCount, true));
    }
  }

  private static List<Digest> runChain(long seed, int memoryByteCount, boolean isDisturbed) {
    Random random = new Random(seed);
    Random disturbances = new Random(seed + memoryByteCount);
    ValueModel model = new ValueModel(memoryByteCount);
    List<Digest> roots = new ArrayList<>();
    Deque<ValueMap> pending = new ArrayDeque<>();
    ValueMap tip = model.store.load();
    for (int height = 0; height < 150; height++) {
      if (isDisturbed) {
        new ValueModel(0).buildRandomBlock(tip, disturbances, 5_000, 10);
      }
      tip = model.buildRandomBlock(tip, random, 5_000, random.nextInt(60));
      assertEquals(countMemoryBytes(tip.tree.root()), tip.tree.memoryByteCount());
      assertTrue(tip.tree.memoryByteCount() < Math.max(memoryByteCount + 1, 4_000));
      roots.add(tip.root());
      pending.add(tip);
      for (int depth = isDisturbed ? disturbances.nextInt(5) : 0; pending.size() > depth; ) {
        model.commit(pending.remove());
      }
      if (isDisturbed && pending.isEmpty()) {
        model.restart();
        tip = model.store.load();
      }
    }
    ValueMap map = tip;
    Editor editor = map.edit(model.timestampMs);
    model.versionsByKey.forEach(
        (key, versions) -> {
          KeyValue latest = versions.getLast();
          assertEquals(Optional.of(latest), map.findLatest(key.type(), key.key()));
          assertEquals(
              new KeyVersion(latest.version(), latest.ledgerIndex()),
              editor.getVersion(key.type(), toBuffer(key.key())));
        });
    assertEquals(KeyVersion.UNSET, editor.getVersion("a", toBuffer("absent")));
    assertEquals(2, map.tree.root().level);
    return roots;
  }

  private static long countMemoryBytes(Page page) {
    long byteCount = page.getMemoryByteCount();
    for (Page child : page.children) {
      byteCount += child == null ? 0 : countMemoryBytes(child);
    }
    return byteCount;
  }

  @Test
  void aBlockWithoutWritesChangesNoRow() {
    ValueModel model = new ValueModel(1 << 20);
    Editor editor = model.store.load().edit(1);
    assertEquals(KeyVersion.UNSET, editor.getVersion("a", toBuffer("k")));
    ValueMap map = editor.build();
    assertEquals(MerkleHashes.EMPTY_ROOT, map.root());
    assertTrue(map.listChanges().isEmpty());
    assertRefused("has built", editor::build);
    assertRefused("has built", () -> editor.getVersion("a", toBuffer("k")));
    model.commit(map);
    assertRefused("child", () -> model.store.commit(map));
  }

  @Test
  void refusesAVersionBeyondTheLimitUntilOneStartsOrIsCancelled() {
    ValueModel model = new ValueModel(1 << 20);
    Editor editor = model.store.load().edit(model.timestampMs);
    model.put(editor, KEY, OptionalLong.empty());
    for (int index = 0; index < ValueMap.MAX_SCHEDULED_VERSIONS; index++) {
      model.put(editor, KEY, OptionalLong.of(2_000 + index));
    }
    model.commit(editor.build());
    model.restart();
    ValueMap map = model.store.load();
    OptionalLong laterMs = OptionalLong.of(9_000);
    assertEquals(
        Optional.of("a key already has 400 scheduled versions"),
        map.edit(1_999).checkPut(KEY.type(), toBuffer(KEY.key()), laterMs));
    assertTrue(map.edit(2_000).checkPut(KEY.type(), toBuffer(KEY.key()), laterMs).isEmpty());
    assertTrue(
        map.edit(1_999)
            .checkPut(KEY.type(), toBuffer(KEY.key()), OptionalLong.of(2_399))
            .isEmpty());
    assertRefused("400 scheduled versions", () -> model.put(map.edit(1_999), KEY, laterMs));
  }

  @Test
  void aWriteDeletesTheValuesOfTheVersionsThatLeave() {
    ValueModel model = new ValueModel(0);
    model.commitRandomBlocks(new Random(1), 40, 30, 20);
    assertTrue(countRows(model, 0x34) > 0);
    Editor editor = model.store.load().edit(model.timestampMs);
    List.copyOf(model.versionsByKey.keySet())
        .forEach(key -> model.put(editor, key, OptionalLong.empty()));
    model.commit(editor.build());
    assertEquals(0, countRows(model, 0x34));
  }

  @Test
  void overwritesKeepTheRowsBoundedAndRarelyWriteAPage() {
    ValueModel model = new ValueModel(24 << 20);
    int pageWriteCount = 0;
    for (int height = 0; height < 1_100; height++) {
      Editor editor = model.store.load().edit(model.timestampMs);
      model.put(editor, new ValueKey("a", "k" + height % 100), OptionalLong.empty());
      ValueMap map = editor.build();
      for (StateChange change : map.listChanges()) {
        pageWriteCount +=
            height >= 100 && change instanceof StateChange.Put put && put.key()[1] == 0x32 ? 1 : 0;
      }
      model.commit(map);
    }
    assertEquals(1_024, countRows(model, 0x31));
    assertEquals(100, countRows(model, 0x33));
    assertEquals(100, countRows(model, 0x35));
    assertTrue(pageWriteCount <= countRows(model, 0x32));
  }

  @Test
  void theLogsHoldABoundedNumberOfKeysAcrossRestarts() {
    ValueModel model = new ValueModel(192 * 100);
    for (int height = 0; height < 30; height++) {
      Editor editor = model.store.load().edit(model.timestampMs);
      for (int number = 0; number < 10; number++) {
        model.put(editor, new ValueKey("a", "k" + number), OptionalLong.empty());
      }
      model.commit(editor.build());
      model.restart();
      assertEquals(Math.min(height + 1, 10), countRows(model, 0x31));
      assertEquals(1, countRows(model, 0x35));
    }
  }

  @Test
  void refusesStoredPagesOfAnotherMap() {
    ValueModel model = new ValueModel(0);
    model.commitRandomBlocks(new Random(1), 10, 100, 40);
    StateTable table = StateTable.openActive(model.rows);
    byte[] leafKey = RowKeys.forPage(0, Page.LEAST_KEY);
    byte[] rootKey = RowKeys.forPage(1, Page.LEAST_KEY);
    StateChange oldLeaf = table.createPut(leafKey, table.getState(leafKey));
    StateChange oldRoot = table.createPut(rootKey, table.getState(rootKey));
    ValueKey key = model.versionsByKey.firstKey();
    model.commitPut(key, OptionalLong.empty());
    model.rows.writeState(List.of(oldLeaf));
    assertRefused(
        "not of this version", () -> model.store.load().findLatest(key.type(), key.key()));
    model.rows.writeState(List.of(oldRoot));
    model.restart();
    assertRefused("has the root", model.store::load);
  }

  private static int countRows(ValueModel model, int prefix) {
    List<byte[]> keys = new ArrayList<>();
    StateTable.openActive(model.rows)
        .scanState(
            new byte[] {(byte) prefix},
            new byte[] {(byte) (prefix + 1)},
            (key, _) -> keys.add(key));
    return keys.size();
  }

  @Test
  void anImportedKeyContinuesItsVersions() {
    ValueModel model = new ValueModel(1 << 20);
    Editor editor = model.store.load().edit(1_000);
    KeyValue row = new KeyValue("1", 7, 70);
    editor.importValue(KEY.type(), toBuffer(KEY.key()), row);
    assertRefused("already", () -> editor.importValue(KEY.type(), toBuffer(KEY.key()), row));
    ValueMap imported = editor.build();
    assertEquals(Optional.of(row), imported.findLatest(KEY.type(), KEY.key()));
    Editor next = imported.edit(1_001);
    next.put(KEY.type(), toBuffer(KEY.key()), toBuffer("2"), OptionalLong.empty(), 80);
    assertEquals(
        Optional.of(new KeyValue("2", 8, 80, 1_001, OptionalLong.empty())),
        next.build().findLatest(KEY.type(), KEY.key()));
  }
}
