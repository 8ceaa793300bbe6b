package coop.cirrane.ledger.state;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.epoch.EpochTransition;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.governance.Governance;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The snapshot changes that have passed in this epoch, and the snapshot that they produce. */
public final class PendingChanges {
  private final ChainState state;
  private final List<SnapshotChange> changes;
  private @Nullable Snapshot snapshot;

  public PendingChanges(ChainState state) {
    this.state = state;
    changes = new ArrayList<>(state.root.pendingChanges());
  }

  /**
   * Queues the change of an approved proposal, if it has one, or returns why the proposal is
   * superseded. {@code keyVersion} is the current version of its key.
   */
  public Optional<String> applyProposal(Proposal proposal, long keyVersion) {
    long expectedVersion = proposal.expectedVersion();
    if (expectedVersion != Proposal.ANY_VERSION && expectedVersion != keyVersion) {
      return Optional.of(
          "expected_version is " + expectedVersion + ", but the key has version " + keyVersion);
    }
    if (!Governance.isGovernanceType(proposal.type())) {
      return Optional.empty();
    }
    if (changes.size() == EpochTransition.MAX_CHANGE_COUNT) {
      return Optional.of("the next epoch already has " + changes.size() + " changes");
    }
    Snapshot pending = getSnapshot();
    try {
      SnapshotChange change =
          Governance.parseEffect(proposal).createChange(pending, state.context.scheme);
      snapshot = SnapshotChange.applyAll(pending, pending.epoch(), List.of(change));
      changes.add(change);
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(requireNonNull(e.getMessage()));
    }
  }

  public List<SnapshotChange> listChanges() {
    return List.copyOf(changes);
  }

  /** Returns the next epoch's snapshot. */
  public Snapshot getSnapshot() {
    if (snapshot == null) {
      Snapshot current = state.epoch().snapshot();
      snapshot = SnapshotChange.applyAll(current, current.epoch() + 1, changes);
    }
    return snapshot;
  }
}
