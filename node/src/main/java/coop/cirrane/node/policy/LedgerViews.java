package coop.cirrane.node.policy;

import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.DamagedBlockException;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.governance.GovernedValues;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.policy.rules.LedgerView;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The ledger as rules see it on the replica thread, and on other threads. */
final class LedgerViews {
  private LedgerViews() {}

  /** The state after one block, for the replica thread. */
  static final class BlockView implements LedgerView {
    private final LedgerState state;
    private int readCount;

    BlockView(LedgerState state) {
      this.state = state;
    }

    int getReadCount() {
      return readCount;
    }

    @Override
    public Optional<KeyValue> findValue(String type, String key) {
      readCount++;
      Optional<KeyValue> row = state.findValue(type, key);
      return GovernedValues.isGoverned(type)
          ? GovernedValues.findCurrent(state.copyPendingChanges().getSnapshot(), type, key, row)
          : row;
    }

    @Override
    public List<String> listOffenders() {
      readCount++;
      return state.epoch().snapshot().nodes().stream()
          .map(NodeInfo::nodeId)
          .filter(state::hasOffense)
          .toList();
    }

    @Override
    public List<Snapshot> listSnapshots() {
      return List.of(state.epoch().snapshot());
    }

    @Override
    public long getTimeMs() {
      readCount++;
      return state.timestampMs();
    }
  }

  /** The finalized state, for any thread. The replica thread updates its time. */
  static final class FinalView implements LedgerView {
    private final ReplicaAccess replica;
    private volatile List<String> offenders = List.of();
    private volatile long timeMs;

    FinalView(ReplicaAccess replica) {
      this.replica = replica;
    }

    void updateTime(LedgerState state) {
      timeMs = state.timestampMs();
    }

    /** The policy thread calls it after it has seen the outcomes that remove an offender. */
    void setOffenders(List<String> nodeIds) {
      offenders = nodeIds;
    }

    @Override
    public Optional<KeyValue> findValue(String type, String key) {
      Optional<KeyValue> row = replica.archive().findLatestValue(type, key);
      if (!GovernedValues.isGoverned(type)) {
        return row;
      }
      // The row is read first, so the setting is never older than the version beside it. During a
      // commit the store can be ahead of the state, and the row then holds the newest setting.
      LedgerState state = replica.finalizedState().get();
      return row.isPresent() && row.get().ledgerIndex() >= state.ledgerSize()
          ? row
          : GovernedValues.findCurrent(state.copyPendingChanges().getSnapshot(), type, key, row);
    }

    @Override
    public List<String> listOffenders() {
      return offenders;
    }

    @Override
    public List<Snapshot> listSnapshots() {
      return List.of(replica.finalizedState().get().epoch().snapshot());
    }

    @Override
    public long getTimeMs() {
      return timeMs;
    }
  }

  /**
   * The finalized state without the effect of one deferred proposal, as far as the history allows.
   * The policy thread uses it for one evaluation.
   */
  static final class DeferredView implements LedgerView {
    private final FinalView finalView;
    private final SignedProposal proposal;
    private final long openedMs;
    private final long openingEpoch;
    private final long openingLedgerSize;
    private final boolean isDecided;
    private final long knownLedgerSize;
    private final long knownTimeMs;
    private final Set<Long> unresolvedIndexes = new HashSet<>();
    private boolean isAwaitingHistory;

    /**
     * The replica can be far ahead, so the entries from {@code knownLedgerSize} on can hold an
     * outcome that the page lacks. {@code knownTimeMs} precedes them.
     */
    DeferredView(
        FinalView finalView,
        AwaitingPage page,
        int position,
        SignedProposal proposal,
        long knownLedgerSize,
        long knownTimeMs) {
      this.knownTimeMs = knownTimeMs;
      this.finalView = finalView;
      this.proposal = proposal;
      openedMs = page.openedMs;
      openingEpoch = page.batch.openingHeader().epoch();
      openingLedgerSize = page.batch.openingHeader().ledgerSize();
      isDecided = page.decidedPositions.get(position);
      this.knownLedgerSize = knownLedgerSize;
    }

    @Override
    public Optional<KeyValue> findValue(String type, String key) {
      Optional<KeyValue> current = finalView.findValue(type, key);
      if (current.filter(this::mayBeSetSinceOutcome).isEmpty()) {
        return current;
      }
      // The backfill can end during the lookup, so this is read first.
      boolean hasHistoryGap = finalView.replica.hasHistoryGap().getAsBoolean();
      try {
        LedgerArchive archive = finalView.replica.archive();
        // Other proposals than those on its key change a governed setting too.
        if (!GovernedValues.isGoverned(type)) {
          // The lookup ends at the latest head, which can precede the outcome.
          long ledgerSize =
              archive
                  .findDecisionIndex(proposal.id())
                  .orElse(isDecided ? openingLedgerSize : knownLedgerSize);
          return archive.findValueAtSize(type, key, current.get(), ledgerSize);
        }
      } catch (HistoryUnavailableException e) {
        isAwaitingHistory |= hasHistoryGap || e instanceof DamagedBlockException;
      }
      unresolvedIndexes.add(current.get().ledgerIndex());
      return current;
    }

    private boolean mayBeSetSinceOutcome(KeyValue current) {
      return current.changedMs() >= openedMs
          && (isDecided || current.ledgerIndex() >= knownLedgerSize);
    }

    @Override
    public boolean mayFollowOutcome(KeyValue current) {
      return unresolvedIndexes.contains(current.ledgerIndex());
    }

    @Override
    public boolean isAwaitingHistory() {
      return isAwaitingHistory;
    }

    @Override
    public List<String> listOffenders() {
      return finalView.listOffenders();
    }

    @Override
    public List<Snapshot> listSnapshots() {
      Snapshot opening =
          finalView.replica.archive().findEpoch(openingEpoch).orElseThrow().snapshot();
      return Stream.concat(finalView.listSnapshots().stream(), Stream.of(opening))
          .distinct()
          .toList();
    }

    /** A proposal passes at or after this time, also one that has its outcome. */
    @Override
    public long getTimeMs() {
      if (isDecided) {
        return openedMs;
      }
      long timeMs = finalView.getTimeMs(); // It is updated after the state, so it is read first.
      return finalView.replica.finalizedState().get().ledgerSize() > knownLedgerSize
          ? Math.max(openedMs, knownTimeMs)
          : timeMs;
    }

    @Override
    public boolean isDecided() {
      return isDecided;
    }
  }
}
