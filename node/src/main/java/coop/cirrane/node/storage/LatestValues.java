package coop.cirrane.node.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.StateTable;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Reads the highest versions of keys from any thread, under all rules versions. The map of values
 * is partly in memory and partly in rows that each commit can replace, so a read counts only if the
 * store's tip is still that of its state afterward. It takes no lock, and so delays no commit.
 */
record LatestValues(DiskLedgerStore store, StateMachine ledger) {
  /** A scan reads this many keys of one state, in much less time than a block interval. */
  private static final int CHUNK_KEY_COUNT = 32;

  private static final int MAX_ATTEMPT_COUNT = 5_000;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(1);

  Optional<KeyValue> findValue(String type, String key) {
    if (ledger.findEngine().isEmpty()) {
      Optional<KeyValue> value = KeyValue.find(store, type, key);
      // Rows move into the map only after the engine has started.
      if (value.isPresent() || ledger.findEngine().isEmpty()) {
        return value;
      }
    }
    return readState(
        state -> state.values().findLatest(type, key).or(() -> KeyValue.find(store, type, key)));
  }

  /** See {@link LedgerArchive#scanLatestValues}. */
  void scanValues(
      String type, String prefix, String fromKey, BiPredicate<String, KeyValue> visitor) {
    String nextKey = fromKey;
    while (true) {
      List<Map.Entry<String, KeyValue>> chunk = readChunk(type, prefix, nextKey);
      for (Map.Entry<String, KeyValue> item : chunk) {
        if (!visitor.test(item.getKey(), item.getValue())) {
          return;
        }
      }
      if (chunk.size() < CHUNK_KEY_COUNT) {
        return;
      }
      nextKey = chunk.getLast().getKey() + '\0';
    }
  }

  private List<Map.Entry<String, KeyValue>> readChunk(String type, String prefix, String fromKey) {
    if (ledger.findEngine().isEmpty()) {
      List<Map.Entry<String, KeyValue>> rows = readRows(type, prefix, fromKey);
      if (ledger.findEngine().isEmpty()) {
        return rows;
      }
    }
    return readState(
        state -> {
          List<Map.Entry<String, KeyValue>> items =
              new ArrayList<>(state.values().listLatest(type, prefix, fromKey, CHUNK_KEY_COUNT));
          if (!isMapComplete(state)) {
            items.addAll(readRows(type, prefix, fromKey));
            items.sort(
                Comparator.comparing(
                    item -> item.getKey().getBytes(StandardCharsets.UTF_8),
                    Arrays::compareUnsigned));
          }
          return items.subList(0, Math.min(items.size(), CHUNK_KEY_COUNT));
        });
  }

  private static boolean isMapComplete(EngineState state) {
    return state
        .findHeader()
        .flatMap(BlockHeader::extension)
        .filter(HeaderExtension::isValueMapComplete)
        .isPresent();
  }

  /** Reads the values of rules versions 1 to 3. */
  private List<Map.Entry<String, KeyValue>> readRows(String type, String prefix, String fromKey) {
    List<Map.Entry<String, KeyValue>> rows = new ArrayList<>();
    KeyValue.scan(
        store,
        type,
        prefix,
        fromKey,
        (key, value) -> rows.add(Map.entry(key, value)) && rows.size() < CHUNK_KEY_COUNT);
    return rows;
  }

  private <T> T readState(Function<EngineState, T> read) {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      EngineState state = ledger.findEngine().orElseThrow().getFinalizedState();
      try {
        T result = read.apply(state);
        if (isStoredTip(state)) {
          return result;
        }
      } catch (RuntimeException e) {
        if (isStoredTip(state)) {
          throw e;
        }
      }
      store.checkUsable();
      if (ledger.getFinalizedState().height() == state.height()) {
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
    throw new HistoryUnavailableException(
        "the state changed during each of " + MAX_ATTEMPT_COUNT + " reads of the values");
  }

  /** A block's rows and its tip become visible together. */
  private boolean isStoredTip(EngineState state) {
    return Tip.find(StateTable.openActive(store)).map(Tip::header).equals(state.findHeader());
  }
}
