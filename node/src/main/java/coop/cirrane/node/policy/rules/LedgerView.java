package coop.cirrane.node.policy.rules;

import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.table.KeyValue;
import java.util.List;
import java.util.Optional;

/** The ledger data that a policy can read. */
public interface LedgerView {
  Optional<KeyValue> findValue(String type, String key);

  /** Returns the IDs of the nodes against which the ledger holds evidence. */
  List<String> listOffenders();

  /**
   * Returns the current snapshot, and that of the proposal's opening epoch if it is another. The
   * ledger takes a yes as consent to the proposal's effect on the latter. A sample of {@code policy
   * test} has none.
   */
  default List<Snapshot> listSnapshots() {
    return List.of();
  }

  /** Returns the time of the newest block. No later block has an earlier time. */
  long getTimeMs();

  /** Returns whether the proposal under judgment has an outcome. */
  default boolean isDecided() {
    return false;
  }

  /**
   * Returns whether the proposal under judgment, or a later decision, may have set {@code current}.
   */
  default boolean mayFollowOutcome(KeyValue current) {
    return false;
  }

  /** Returns whether a value that was read needs blocks that a backfill or a repair will add. */
  default boolean isAwaitingHistory() {
    return false;
  }
}
