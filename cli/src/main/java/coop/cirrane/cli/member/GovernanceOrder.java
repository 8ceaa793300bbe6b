package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import com.google.common.math.LongMath;
import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.governance.PendingChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Refuses separate governance proposals whose outcomes depend on each other. Only the rows of one
 * key are sent in order, so no forecast would hold for the others.
 */
final class GovernanceOrder {
  private record Step(long lineNumber, KeySchedule.Key key, List<KeyChange> changes) {}

  private final Snapshot snapshot;
  private final List<List<Step>> stepsByKey;
  private final Map<Long, Optional<String>> reasonsAlone = new HashMap<>();

  /** Each holds the number of applied rows of every key. */
  private final Set<List<Integer>> visitedStates = new HashSet<>();

  private GovernanceOrder(Snapshot snapshot, List<List<Step>> stepsByKey) {
    this.snapshot = snapshot;
    this.stepsByKey = stepsByKey;
    for (List<Step> steps : stepsByKey) {
      PendingChanges pending = createPendingChanges(List.of());
      steps.forEach(step -> reasonsAlone.put(step.lineNumber(), applyStep(pending, step)));
    }
  }

  /**
   * Compares each key's rows alone with the same rows after every possible progress of the other
   * keys. It calls {@code getSnapshot} only for governance rows of several keys.
   */
  static void checkIndependence(List<Row<Proposal>> rows, Supplier<Snapshot> getSnapshot) {
    List<List<Step>> stepsByKey =
        List.copyOf(Multimaps.asMap(Multimaps.index(listSteps(rows), Step::key)).values());
    if (stepsByKey.size() < 2) {
      return;
    }
    checkArgument(
        stepsByKey.stream()
                .mapToLong(steps -> steps.size() + 1)
                .reduce(1, LongMath::saturatedMultiply)
            <= DominanceOptions.MAX_SELECTION_COUNT,
        "the governance rows of %s keys can pass in too many orders to check that they are independent; pass --atomic, or propose at most 8 rows in one run",
        stepsByKey.size());
    var order = new GovernanceOrder(getSnapshot.get(), stepsByKey);
    order.checkSuccessors(Collections.nCopies(stepsByKey.size(), 0), List.of());
  }

  /** While all rows have the effect that they have alone, a state is the same after any order. */
  private void checkSuccessors(List<Integer> state, List<SnapshotChange> edits) {
    for (int keyIndex = 0; keyIndex < state.size(); keyIndex++) {
      int stepIndex = state.get(keyIndex);
      if (stepIndex == stepsByKey.get(keyIndex).size()) {
        continue;
      }
      Step step = stepsByKey.get(keyIndex).get(stepIndex);
      PendingChanges pending = createPendingChanges(edits);
      Optional<String> reason = applyStep(pending, step);
      Optional<String> reasonAlone = requireNonNull(reasonsAlone.get(step.lineNumber()));
      checkArgument(
          reason.isPresent() == reasonAlone.isPresent(),
          "line %s depends on governance rows of other keys, whose order is not fixed: it is superseded %s them (%s); pass --atomic, or propose the rows in separate runs",
          step.lineNumber(),
          reason.isPresent() ? "after" : "before",
          reason.or(() -> reasonAlone).orElse(""));
      List<Integer> nextState = new ArrayList<>(state);
      nextState.set(keyIndex, stepIndex + 1);
      if (visitedStates.add(nextState)) {
        checkSuccessors(nextState, pending.listChanges());
      }
    }
  }

  private static List<Step> listSteps(List<Row<Proposal>> rows) {
    List<Step> steps = new ArrayList<>();
    for (Row<Proposal> row : rows) {
      List<KeyChange> changes = SubmissionWarnings.listGovernanceChanges(row.value());
      if (!changes.isEmpty()) {
        // Only the one proposal of all weight rows has several keys.
        KeySchedule.Key key = Schedules.toKey(changes.getFirst());
        steps.add(new Step(row.lineNumber(), key, changes));
      }
    }
    return steps;
  }

  private PendingChanges createPendingChanges(List<SnapshotChange> edits) {
    return new PendingChanges(snapshot, edits, NativeSignatureScheme.INSTANCE);
  }

  /** Returns why the row is superseded, if its expected versions match. */
  private Optional<String> applyStep(PendingChanges pending, Step step) {
    List<KeyChange> changes = step.changes();
    return pending
        .checkDominance(changes, () -> snapshot)
        .or(() -> pending.applyChanges(changes, index -> changes.get(index).expectedVersion()));
  }
}
