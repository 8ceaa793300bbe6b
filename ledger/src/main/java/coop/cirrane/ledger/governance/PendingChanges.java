package coop.cirrane.ledger.governance;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot changes that have passed in an epoch, and the snapshot that they produce. It reads
 * no ledger state, so any one thread can use it.
 */
public final class PendingChanges {
  private final Snapshot current;
  private final SignatureScheme scheme;
  private final List<SnapshotChange> changes;
  private @Nullable Snapshot snapshot;

  public PendingChanges(Snapshot current, List<SnapshotChange> changes, SignatureScheme scheme) {
    this.current = current;
    this.scheme = scheme;
    this.changes = new ArrayList<>(changes);
  }

  /**
   * Queues all edits of an approved proposal, or queues none and returns why it is superseded.
   *
   * @param getKeyVersion maps an index of {@code keyChanges} to the current version of its key
   */
  public Optional<String> applyChanges(
      List<KeyChange> keyChanges, IntToLongFunction getKeyVersion) {
    boolean isGovernance = false;
    for (int index = 0; index < keyChanges.size(); index++) {
      KeyChange change = keyChanges.get(index);
      long keyVersion = getKeyVersion.applyAsLong(index);
      if (change.expectedVersion() != Proposal.ANY_VERSION
          && change.expectedVersion() != keyVersion) {
        String subject =
            keyChanges.size() == 1 ? "the key" : "the " + change.type() + " key " + change.key();
        return Optional.of(
            "expected_version is "
                + change.expectedVersion()
                + ", but "
                + subject
                + " has version "
                + keyVersion);
      }
      isGovernance |= ProposalType.isGovernance(change.type(), current.rulesVersion());
    }
    if (!isGovernance) {
      return Optional.empty();
    }
    try {
      checkCapacity(1);
      Governance.Result result =
          Governance.applyChanges(getSnapshot(), keyChanges, current.rulesVersion(), scheme);
      checkCapacity(result.edits().size());
      // Voter numbers depend on all edits of the epoch together, so getSnapshot assigns them.
      snapshot =
          result.snapshot().rulesVersion() < RulesVersion.FOURTH
                  || result.edits().stream().allMatch(SnapshotChange.SetWeight.class::isInstance)
              ? result.snapshot()
              : null;
      changes.addAll(result.edits());
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(requireNonNull(e.getMessage()));
    }
  }

  /**
   * Returns why an approved proposal is superseded, from rules version 3 on, if it gives a member a
   * third of the weight only together with changes that passed after its opening epoch began. Its
   * voters could not see that.
   */
  public Optional<String> checkDominance(
      List<KeyChange> keyChanges, Supplier<Snapshot> getOpeningSnapshot) {
    if (current.rulesVersion() < RulesVersion.THIRD
        || keyChanges.stream().noneMatch(Dominance::mayChangeWeights)) {
      return Optional.empty();
    }
    NavigableSet<String> memberIds = Dominance.listNewDominantMembers(getSnapshot(), keyChanges);
    if (!memberIds.isEmpty()) {
      memberIds.removeAll(Dominance.listNewDominantMembers(getOpeningSnapshot.get(), keyChanges));
    }
    return memberIds.stream()
        .findFirst()
        .map(id -> "member_id " + id + " would have a third of the weight, with other changes");
  }

  /**
   * Returns whether the proposal has one change, which {@link #applyChanges} accepts without an
   * edit.
   */
  public boolean isUnconditional(Proposal proposal) {
    return proposal.changeCount() == 1
        && proposal.expectedVersion() == Proposal.ANY_VERSION
        && !ProposalType.isGovernance(proposal.type(), current.rulesVersion());
  }

  private void checkCapacity(int editCount) {
    checkArgument(
        changes.size() + editCount <= EpochTransition.MAX_CHANGE_COUNT,
        "the next epoch already has %s changes",
        changes.size());
  }

  public List<SnapshotChange> listChanges() {
    return List.copyOf(changes);
  }

  /** Returns the next epoch's snapshot. */
  public Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = SnapshotChange.applyAll(current, current.epoch() + 1, changes);
    }
    return snapshot;
  }
}
