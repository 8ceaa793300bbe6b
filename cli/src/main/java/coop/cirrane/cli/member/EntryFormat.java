package coop.cirrane.cli.member;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Times;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.EntryFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** The rows that commands print for an entry or a proposal: one per change. */
final class EntryFormat {
  private EntryFormat() {}

  /** Omits the changes of a decision. */
  static ObjectNode describeEntry(ProvenEntry item) {
    Entry entry = item.entry();
    ObjectNode row =
        Output.createObject()
            .put("ledger_index", entry.index())
            .put("time", Times.formatTime(entry.timestampMs()))
            .put("epoch", entry.epoch())
            .put("kind", Json.toName(EntryFilter.Kind.of(entry)));
    switch (entry.content()) {
      case Entry.Decision decision -> row.put("outcome", Json.toName(decision.outcome()));
      case Entry.Offense offense ->
          row.put("node_id", offense.nodeId())
              .put("offense_kind", Json.toName(offense.kind()))
              .put("offense_epoch", offense.offenseEpoch());
      case Entry.Conflict conflict ->
          row.put("node_id", conflict.nodeId())
              .put("conflict_kind", Json.toName(conflict.kind()))
              .put("conflict_epoch", conflict.conflictEpoch())
              .put("cause", Json.toName(conflict.cause()));
      case Entry.EpochChange _ -> {}
    }
    return row;
  }

  /** Returns one row per change that {@code query} selects, or one for an entry of another kind. */
  static List<ObjectNode> listRows(ProvenEntry item, EntryQuery query) {
    if (!(item.entry().content() instanceof Entry.Decision decision)) {
      return List.of(describeEntry(item));
    }
    return listChanges(
        requireNonNull(item.proposal()),
        query::matchesChange,
        index ->
            describeEntry(item)
                .put("version", decision.keyVersion() == 0 ? null : decision.getKeyVersion(index)));
  }

  static List<ObjectNode> listOpenRows(SignedProposal signed, Predicate<KeyChange> isSelected) {
    return listChanges(
        signed,
        isSelected,
        _ ->
            Output.createObject()
                .put("deadline", Times.formatTime(signed.proposal().deadlineMs())));
  }

  /** The value and the rationale come last, because they can be long. */
  private static List<ObjectNode> listChanges(
      SignedProposal signed, Predicate<KeyChange> isSelected, IntFunction<ObjectNode> startRow) {
    Proposal proposal = signed.proposal();
    List<KeyChange> changes = proposal.changes();
    OptionalLong effectiveMs = proposal.effectiveMs();
    String rationale = proposal.rationale();
    List<ObjectNode> rows = new ArrayList<>();
    for (int index = 0; index < changes.size(); index++) {
      KeyChange change = changes.get(index);
      if (isSelected.test(change)) {
        ObjectNode row =
            startRow
                .apply(index)
                .put("proposal_id", signed.id().toHex())
                .put("member_id", proposal.memberId());
        if (changes.size() > 1) {
          row.put("change_count", changes.size());
        }
        effectiveMs.ifPresent(timeMs -> row.put("effective", Times.formatTime(timeMs)));
        row.put("type", change.type()).put("key", change.key()).put("value", change.value());
        rows.add(rationale.isEmpty() ? row : row.put("rationale", rationale));
      }
    }
    return rows;
  }
}
