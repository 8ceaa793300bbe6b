package coop.cirrane.node.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.values.ValueView;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads the highest versions of keys from any thread, under all rules versions. The map of values
 * is partly in memory and partly in rows that each commit can replace, so a read counts only if the
 * store's tip is still that of its state afterward. It takes no lock, and so delays no commit.
 */
record LatestValues(DiskLedgerStore store, StateMachine ledger) {
  private static final int MAX_ATTEMPT_COUNT = 5_000;
  private static final int MAX_VIEW_ATTEMPT_COUNT = 1_000;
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

  /** See {@link LedgerArchive#openValues}. */
  ValueView openView() {
    for (int attemptCount = 0; attemptCount < MAX_VIEW_ATTEMPT_COUNT; attemptCount++) {
      Head head = store.findLatestHead().orElse(null);
      Optional<Digest> root =
          Optional.ofNullable(head)
              .flatMap(latest -> latest.header().extension())
              .map(HeaderExtension::valueRoot);
      if (head == null || root.isEmpty()) {
        throw new HistoryUnavailableException(
            "this node holds no block of rules version 4 yet, which the map of values needs");
      }
      StateSnapshot snapshot = store.openBufferedSnapshot();
      ValueView view = null;
      try {
        view =
            ledger
                .findEngine()
                .flatMap(engine -> engine.getFinalizedState().values().findProver(snapshot))
                .filter(prover -> prover.root().equals(root.get()))
                .map(prover -> new ValueView(head, prover, snapshot))
                .orElse(null);
        if (view != null) {
          return view;
        }
      } finally {
        if (view == null) {
          snapshot.close();
        }
      }
      store.checkUsable();
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
    throw new HistoryUnavailableException(
        "this node's state is ahead of its latest head, because it is catching up");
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
