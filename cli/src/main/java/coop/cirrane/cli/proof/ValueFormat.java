package coop.cirrane.cli.proof;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Times;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.reads.HistoryItem;
import coop.cirrane.core.reads.KeySelection;
import coop.cirrane.core.reads.KeyTable;
import coop.cirrane.core.reads.ReadRequest;
import coop.cirrane.core.reads.SavedRead;
import coop.cirrane.core.reads.ValueResult;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** What `value`, `keys` and `history` print, and `verify` for their proofs. */
public final class ValueFormat {
  private ValueFormat() {}

  /** Requires a value in force. The fields of its decision are absent if a node has pruned it. */
  public static ObjectNode describeValue(ValueResult result) {
    ValueAnswer.VersionedValue value = result.value().orElseThrow();
    ValueVersion version = value.version();
    ObjectNode row =
        result
            .decision()
            .map(
                decision ->
                    describeDecision(
                        decision.entry(),
                        version.version(),
                        decision.proposal().memberId(),
                        decision.proposal().changeCount()))
            .orElseGet(
                () ->
                    Output.createObject()
                        .put("ledger_index", version.ledgerIndex())
                        .put(
                            "time",
                            version.changedMs() == 0 ? null : Times.formatTime(version.changedMs()))
                        .put("version", version.version()));
    addEffectiveTime(row, version.effectiveMs());
    return addChange(
        row,
        result.key(),
        value.value(),
        result.decision().map(decision -> decision.proposal().rationale()).orElse(""));
  }

  /** Requires that no value is in force. */
  public static ObjectNode describeAbsence(ValueResult result) {
    return Output.createObject()
        .put("status", Json.toName(result.status()))
        .put("type", result.key().type())
        .put("key", result.key().key());
  }

  public static ArrayNode listVersions(ValueKey key, List<HistoryItem> items) {
    ArrayNode rows = Output.createArray();
    for (HistoryItem item : items) {
      KeyHistory.Version version = item.version();
      Long endMs = version.status() == KeyHistory.Status.CANCELLED ? null : version.endMs();
      ObjectNode row =
          describeDecision(item.entry(), version.version(), version.memberId(), item.changeCount());
      addEffectiveTime(row, item.effectiveMs());
      row.put("status", Json.toName(version.status()))
          .put("until", endMs == null ? null : Times.formatTime(endMs));
      rows.add(addChange(row, key, version.value(), version.rationale()));
    }
    return rows;
  }

  private static ObjectNode describeDecision(
      Entry entry, long version, String memberId, int changeCount) {
    Entry.Decision decision = (Entry.Decision) entry.content();
    ObjectNode row =
        Output.createObject()
            .put("ledger_index", entry.index())
            .put("time", Times.formatTime(entry.timestampMs()))
            .put("epoch", entry.epoch())
            .put("kind", "decision")
            .put("outcome", Json.toName(decision.outcome()))
            .put("version", version)
            .put("proposal_id", decision.proposalId().toHex())
            .put("member_id", memberId);
    return changeCount > 1 ? row.put("change_count", changeCount) : row;
  }

  private static void addEffectiveTime(ObjectNode row, OptionalLong effectiveMs) {
    effectiveMs.ifPresent(timeMs -> row.put("effective", Times.formatTime(timeMs)));
  }

  /** The value and the rationale come last, because they can be long. */
  private static ObjectNode addChange(
      ObjectNode row, ValueKey key, String value, String rationale) {
    row.put("type", key.type()).put("key", key.key()).put("value", value);
    return rationale.isEmpty() ? row : row.put("rationale", rationale);
  }

  public static ArrayNode listKeys(KeyTable table, Output output) {
    ArrayNode rows = Output.createArray();
    for (int index = 0; index < table.schedules().size(); index++) {
      rows.add(describeKey(table.list().keys().get(index), table.schedules().get(index), output));
    }
    return rows;
  }

  /** Returns the whole answer of {@code saved}, or throws {@link VerificationException}. */
  static ObjectNode describeSavedRead(SavedRead saved, ReceiptVerifier verifier, Output output) {
    ReadRequest request = saved.request();
    ObjectNode result = Output.createObject().put("kind", Json.toName(request.kind()));
    Head head = saved.proofs().getFirst().head();
    return saved.replay(
        verifier,
        reader ->
            switch (request.kind()) {
              case VALUE -> {
                ValueResult value =
                    reader.readValue(request.toValueKey(), ReadRequest.toOptional(request.atMs()));
                addTime(result, value.timeMs(), head).put("status", Json.toName(value.status()));
                yield result.setAll(
                    value.explainAbsence().isPresent()
                        ? describeAbsence(value)
                        : describeValue(value));
              }
              case KEYS -> {
                KeySelection selection =
                    new KeySelection(request.type(), request.key(), Optional.empty());
                result.put("type", request.type()).put("prefix", request.key());
                yield addPresent(result, request, head)
                    .set("keys", listKeys(reader.readKeys(selection, Integer.MAX_VALUE), output));
              }
              case HISTORY -> {
                List<HistoryItem> items = new ArrayList<>();
                reader.readHistory(request.toValueKey(), ValueQuery.MAX_LIMIT, items::add);
                result.put("type", request.type()).put("key", request.key());
                yield addPresent(result, request, head)
                    .set("entries", listVersions(request.toValueKey(), items.reversed()));
              }
            });
  }

  private static ObjectNode addPresent(ObjectNode result, ReadRequest request, Head head) {
    Long timeMs = request.minTimeMs();
    return timeMs == null ? result : addTime(result, timeMs, head);
  }

  private static ObjectNode addTime(ObjectNode result, long timeMs, Head head) {
    return addCondition(result.put("at", Times.formatTime(timeMs)), timeMs, head);
  }

  /** No proof covers the decisions after its head, so an answer for a later time is conditional. */
  public static ObjectNode addCondition(ObjectNode result, long timeMs, Head head) {
    return timeMs > head.header().timestampMs()
        ? result.put("condition", "no decision after head_time changes this answer")
        : result;
  }

  private static ObjectNode describeKey(KeyList.Item item, KeySchedule schedule, Output output) {
    KeyList.Version inForce = item.inForce();
    ObjectNode row =
        Output.createObject()
            .put("type", item.type())
            .put("key", item.key())
            .put("version", inForce == null ? null : inForce.version())
            .put("ledger_index", inForce == null ? null : inForce.ledgerIndex())
            .put("value", inForce == null ? null : inForce.value());
    if (!schedule.versions().isEmpty()) {
      addSchedule(row, schedule, output);
    }
    KeyList.Version latest = item.latest();
    if (latest != null && (output.isJson() || schedule.versions().isEmpty())) {
      row.put("latest_version", latest.version())
          .put(
              "latest_effective",
              latest.effectiveMs() == null ? null : Times.formatTime(latest.effectiveMs()))
          .put("latest_value", latest.value());
    }
    return row;
  }

  private static void addSchedule(ObjectNode row, KeySchedule schedule, Output output) {
    if (output.isJson()) {
      ArrayNode versions = row.putArray("scheduled");
      for (KeySchedule.Version version : schedule.versions()) {
        versions
            .addObject()
            .put("version", version.version())
            .put("ledger_index", version.ledgerIndex())
            .put("effective", Times.formatTime(version.effectiveMs()))
            .put("value", version.value());
      }
    } else {
      row.put(
          "scheduled",
          schedule.versions().stream()
              .map(version -> version.value() + " from " + Times.formatTime(version.effectiveMs()))
              .collect(Collectors.joining(", ")));
    }
    if (!schedule.isComplete()) {
      row.put("may_have_others", true);
    }
  }
}
