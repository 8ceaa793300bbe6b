package coop.cirrane.ledger.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.values.ValueKey;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.StateTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.function.Executable;

/** A map of values beside a reference model, which keeps every version of every key. */
final class ValueModel {
  static final List<String> TYPES = List.of("a", "a.b", "tariff");

  final InMemoryLedgerStore rows = new InMemoryLedgerStore();
  final NavigableMap<ValueKey, List<KeyValue>> versionsByKey = new TreeMap<>();
  final MemoryLimits limits;
  ValueStore store;
  long timestampMs = 1_000;
  long nextLedgerIndex;
  String valuePadding = "";

  ValueModel(int memoryByteCount) {
    limits = createLimits(memoryByteCount);
    store = new ValueStore(StateTable.openActive(rows), limits);
  }

  static MemoryLimits createLimits(int memoryByteCount) {
    return new MemoryLimits(0, memoryByteCount, 0, 0, 0, 0, 0);
  }

  static void assertRefused(String expectedText, Executable call) {
    String message = assertThrows(RuntimeException.class, call).getMessage();
    assertTrue(message.contains(expectedText), message);
  }

  static ByteBuffer toBuffer(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }

  /** Includes keys that are prefixes of others, and ones that UTF-16 would order differently. */
  static ValueKey drawKey(Random random, int keyCount) {
    int number = random.nextInt(keyCount);
    return new ValueKey(
        TYPES.get(number % 3),
        List.of("k", "k/", "\0", "\uffee", "😀").get(number / 3 % 5) + number / 15);
  }

  void put(Editor editor, ValueKey key, OptionalLong effectiveMs) {
    List<KeyValue> versions = versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    String value = "\"é" + nextLedgerIndex + valuePadding + "\"";
    editor.put(key.type(), toBuffer(key.key()), toBuffer(value), effectiveMs, nextLedgerIndex);
    versions.add(
        new KeyValue(value, versions.size() + 1, nextLedgerIndex++, timestampMs, effectiveMs));
  }

  void commitPut(ValueKey key, OptionalLong effectiveMs) {
    Editor editor = store.load().edit(timestampMs);
    put(editor, key, effectiveMs);
    commit(editor.build());
  }

  /** Gives a key versions under earlier rules, and imports the row of the last. */
  void importKey(ValueKey key, OptionalLong... effectiveTimesMs) {
    Editor discarded = store.load().edit(timestampMs);
    for (OptionalLong effectiveMs : effectiveTimesMs) {
      put(discarded, key, effectiveMs);
    }
    Editor editor = store.load().edit(timestampMs);
    editor.importValue(key.type(), toBuffer(key.key()), versionsByKey.get(key).getLast());
    commit(editor.build());
  }

  ValueMap buildRandomBlock(ValueMap parent, Random random, int keyCount, int writeCount) {
    timestampMs += random.nextInt(4);
    Editor editor = parent.edit(timestampMs);
    for (int count = 0; count < writeCount; count++) {
      put(
          editor,
          drawKey(random, random.nextBoolean() ? keyCount : Math.min(keyCount, 20)),
          random.nextInt(4) == 0
              ? OptionalLong.empty()
              : OptionalLong.of(timestampMs - 3 + random.nextInt(40)));
    }
    return editor.build();
  }

  void commitRandomBlocks(Random random, int blockCount, int keyCount, int writeCount) {
    for (int count = 0; count < blockCount; count++) {
      commit(buildRandomBlock(store.load(), random, keyCount, writeCount));
    }
  }

  void commit(ValueMap map) {
    rows.writeState(map.listChanges());
    rows.sync();
    store.commit(map);
  }

  void restart() {
    store = new ValueStore(StateTable.openActive(rows), limits);
  }

  /** Returns the highest version whose time has come. */
  Optional<KeyValue> findInForce(ValueKey key, long timeMs) {
    return versionsByKey.getOrDefault(key, List.of()).reversed().stream()
        .filter(version -> version.effectiveMs().orElse(version.changedMs()) <= timeMs)
        .findFirst();
  }
}
