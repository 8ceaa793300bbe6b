package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.governance.PendingChanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Refuses separate governance proposals whose outcomes depend on each other. Only the rows of one
 * key are sent in order, so no forecast would hold for the others.
 */
final class GovernanceOrder {
  /** {@code depth} counts the earlier rows of {@code key}. */
  private record Step(long lineNumber, KeySchedule.Key key, int depth, List<KeyChange> changes) {}

  /** {@code totalWeight} is that after the step. */
  private record Effect(Optional<String> supersededReason, long totalWeight) {}

  private GovernanceOrder() {}

  /**
   * Compares each key's rows alone with the orders that strain the limits on nodes and weights
   * most. It calls {@code getSnapshot} only for governance rows of several keys.
   */
  static void checkIndependence(List<Row<Proposal>> rows, Supplier<Snapshot> getSnapshot) {
    List<Step> steps = listSteps(rows);
    Collection<Collection<Step>> stepsOfKeys = Multimaps.index(steps, Step::key).asMap().values();
    if (stepsOfKeys.size() < 2) {
      return;
    }
    Snapshot snapshot = getSnapshot.get();
    Map<Long, Effect> effectsAlone = new HashMap<>();
    stepsOfKeys.forEach(stepsOfKey -> effectsAlone.putAll(applySteps(snapshot, stepsOfKey)));
    Comparator<Step> byDepth = Comparator.comparingInt(Step::depth);
    Comparator<Step> byLine = Comparator.comparingLong(Step::lineNumber);
    Comparator<Step> byWeight =
        Comparator.comparingLong(step -> getEffect(effectsAlone, step).totalWeight());
    for (Comparator<Step> order :
        List.of(
            byLine,
            byDepth.thenComparing(byLine.reversed()),
            byDepth.thenComparing(byWeight),
            byDepth.thenComparing(byWeight.reversed()))) {
      Map<Long, Effect> effects = applySteps(snapshot, steps.stream().sorted(order).toList());
      for (Step step : steps) {
        Optional<String> reasonAlone = getEffect(effectsAlone, step).supersededReason();
        Optional<String> reason = getEffect(effects, step).supersededReason();
        checkArgument(
            reason.isPresent() == reasonAlone.isPresent(),
            "line %s depends on governance rows of other keys, whose order is not fixed: it is superseded %s them (%s); pass --atomic, or propose the rows in separate runs",
            step.lineNumber(),
            reason.isPresent() ? "after" : "before",
            reason.or(() -> reasonAlone).orElse(""));
      }
    }
  }

  private static List<Step> listSteps(List<Row<Proposal>> rows) {
    List<Step> steps = new ArrayList<>();
    Multiset<KeySchedule.Key> earlierKeys = HashMultiset.create();
    for (Row<Proposal> row : rows) {
      List<KeyChange> changes = SubmissionWarnings.listGovernanceChanges(row.value());
      if (!changes.isEmpty()) {
        // Only the one proposal of all weight rows has several keys.
        KeySchedule.Key key = Schedules.toKey(changes.getFirst());
        steps.add(new Step(row.lineNumber(), key, earlierKeys.add(key, 1), changes));
      }
    }
    return steps;
  }

  /** Returns the effects by line number, if every expected version matches. */
  private static Map<Long, Effect> applySteps(Snapshot snapshot, Collection<Step> steps) {
    PendingChanges pending =
        new PendingChanges(snapshot, List.of(), NativeSignatureScheme.INSTANCE);
    Map<Long, Effect> effects = new HashMap<>();
    for (Step step : steps) {
      List<KeyChange> changes = step.changes();
      Optional<String> reason =
          pending
              .checkDominance(changes, () -> snapshot)
              .or(
                  () ->
                      pending.applyChanges(changes, index -> changes.get(index).expectedVersion()));
      effects.put(step.lineNumber(), new Effect(reason, pending.getSnapshot().totalWeight()));
    }
    return effects;
  }

  private static Effect getEffect(Map<Long, Effect> effects, Step step) {
    return requireNonNull(effects.get(step.lineNumber()));
  }
}
