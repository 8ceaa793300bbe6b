package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import coop.cirrane.cli.Times;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.ValueSchedule;
import coop.cirrane.ledger.values.ValueMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** Forecasts the scheduled values that changes cancel, if they pass now and in order. */
final class Cancellations {
  /** A value of the ledger, or of an earlier change. */
  record Value(String value, long effectiveMs) {}

  /** What one change cancels. See {@link KeySchedule} for {@code isComplete}. */
  record Result(List<Value> values, boolean isComplete) {
    String describe() {
      return values.stream()
          .map(
              value ->
                  Ascii.truncate(value.value, 80, "...")
                      + " from "
                      + Times.formatTime(value.effectiveMs))
          .collect(
              Collectors.joining(
                  ", ", "cancels the scheduled ", isComplete ? "" : ", and maybe others"));
    }

    void addTo(ObjectNode row) {
      ArrayNode rows = row.putArray("cancels");
      values.forEach(
          value ->
              rows.addObject()
                  .put("effective", Times.formatTime(value.effectiveMs))
                  .put("value", value.value));
      if (!isComplete) {
        row.put("may_cancel_others", true);
      }
    }
  }

  private final Map<KeySchedule.Key, KeySchedule> ledgerSchedules;
  private final Map<KeySchedule.Key, ValueSchedule<Value>> schedules = new HashMap<>();
  private final long nowMs = System.currentTimeMillis();

  Cancellations(Map<KeySchedule.Key, KeySchedule> ledgerSchedules) {
    this.ledgerSchedules = ledgerSchedules;
  }

  /** Returns why the ledger would supersede {@code proposal} for a key's full schedule. */
  Optional<String> checkCapacity(Proposal proposal) {
    long timeMs = proposal.effectiveMs().orElse(nowMs);
    return proposal.changes().stream()
        .filter(
            change ->
                getSchedule(Schedules.toKey(change)).countVersionsBetween(nowMs, timeMs)
                    >= ValueMap.MAX_SCHEDULED_VERSIONS)
        .findFirst()
        .map(change -> ValueMap.describeFullSchedule(change.type(), change.key()));
  }

  private ValueSchedule<Value> getSchedule(KeySchedule.Key key) {
    return schedules.computeIfAbsent(
        key, _ -> copySchedule(ledgerSchedules.getOrDefault(key, KeySchedule.EMPTY)));
  }

  Optional<Result> applyChange(Proposal proposal, KeyChange change) {
    KeySchedule.Key key = Schedules.toKey(change);
    KeySchedule ledgerSchedule = ledgerSchedules.getOrDefault(key, KeySchedule.EMPTY);
    List<Value> cancelled =
        getSchedule(key)
            .addVersion(
                new Value(change.value(), proposal.effectiveMs().orElse(nowMs)),
                proposal.effectiveMs(),
                nowMs);
    return cancelled.isEmpty()
        ? Optional.empty()
        : Optional.of(new Result(cancelled, ledgerSchedule.isComplete()));
  }

  private ValueSchedule<Value> copySchedule(KeySchedule source) {
    ValueSchedule<Value> schedule = new ValueSchedule<>();
    for (KeySchedule.Version version : source.versions()) {
      schedule.addVersion(
          new Value(version.value(), version.effectiveMs()),
          OptionalLong.of(version.effectiveMs()),
          nowMs);
    }
    return schedule;
  }
}
