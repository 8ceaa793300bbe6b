package coop.cirrane.ledger.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.table.StateKeys;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Tells whether a recorded offense is that of the node that has the offender's ID now. The state
 * rows name only the ID, which a new node can take once the offender is removed.
 */
public final class Offenders {
  private static final int MAX_CACHED_RESULT_COUNT = 4_096;

  private final LedgerStore store;

  Offenders(LedgerStore store) {
    this.store = store;
  }

  private record State(Epoch epoch, Overlay overlay) {}

  private record Query(String nodeId, long offenseEpoch, Digest currentSnapshotHash) {}

  private final Cache<Query, Boolean> results =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED_RESULT_COUNT).build();

  /** {@code epoch} is that of the block after {@code overlay}. */
  public boolean hasOffense(Epoch epoch, Overlay overlay, String nodeId) {
    State state = new State(epoch, overlay);
    if (state.overlay.getState(StateKeys.forOffender(nodeId)) == null) {
      return false;
    }
    NavigableSet<Long> offenseEpochs = new TreeSet<>();
    OffenseKind firstKind = OffenseKind.values()[0];
    state.overlay.scanState(
        StateKeys.forOffense(nodeId, 0, firstKind),
        StateKeys.forOffense(nodeId, Long.MAX_VALUE, firstKind),
        (key, _) -> {
          offenseEpochs.add(StateKeys.readOffenseEpoch(key));
          return true;
        });
    Digest snapshotHash = state.epoch().snapshot().hash();
    return offenseEpochs.descendingSet().stream()
        .map(offenseEpoch -> new Query(nodeId, offenseEpoch, snapshotHash))
        .anyMatch(query -> results.asMap().computeIfAbsent(query, _ -> isSameNode(state, query)));
  }

  /**
   * Returns whether the offender is the last node that had its ID. A key rotation keeps a node's
   * identity, and so does a return with one of its last signing keys.
   */
  private boolean isSameNode(State state, Query query) {
    Snapshot snapshot = getSnapshot(state, query.offenseEpoch);
    NodeInfo offender = snapshot.getNode(snapshot.indexOf(query.nodeId));
    boolean isInSnapshot = true;
    boolean isLastHolder = true;
    for (long number = query.offenseEpoch; number < state.epoch().number(); number++) {
      for (SnapshotChange change : listChanges(state, number)) {
        if (change.equals(new SnapshotChange.RemoveNode(query.nodeId))) {
          isInSnapshot = false;
        } else if (change instanceof SnapshotChange.PutNode(NodeInfo node)
            && node.nodeId().equals(query.nodeId)) {
          isLastHolder =
              (isInSnapshot && node.memberId().equals(offender.memberId()))
                  || node.blsKey().equals(offender.blsKey())
                  || node.ed25519Key().equals(offender.ed25519Key());
          isInSnapshot = isLastHolder;
          offender = isLastHolder ? node : offender;
        }
      }
    }
    return isLastHolder;
  }

  /**
   * Returns the changes that ended an epoch. The store lacks those of a boundary that is not final.
   */
  private List<SnapshotChange> listChanges(State state, long epochNumber) {
    return store
        .findTransition(epochNumber)
        .map(EpochTransition::changes)
        .orElseGet(
            () ->
                SnapshotChange.computeDifference(
                    getSnapshot(state, epochNumber), getSnapshot(state, epochNumber + 1)));
  }

  private static Snapshot getSnapshot(State state, long epochNumber) {
    return (epochNumber == state.epoch().number()
            ? state.epoch()
            : state.overlay.getEpoch(epochNumber))
        .snapshot();
  }
}
