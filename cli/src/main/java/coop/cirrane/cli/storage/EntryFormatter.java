package coop.cirrane.cli.storage;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import coop.cirrane.cli.Times;
import coop.cirrane.cli.table.CsvLines;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Formats entries as JSON, one line each, or as CSV, one line per change. */
final class EntryFormatter {
  private static final ImmutableList<String> CSV_COLUMNS =
      ImmutableList.of(
          "index",
          "timestamp_ms",
          "epoch",
          "kind",
          "proposal_id",
          "member_id",
          "type",
          "key",
          "value",
          "outcome",
          "reason",
          "yes_weight",
          "no_weight",
          "abstain_weight",
          "total_weight",
          "key_version",
          "node_id",
          "offense_epoch",
          "offense_kind",
          "evidence_hash",
          "next_snapshot_hash",
          "entry_hash",
          "time",
          "deadline",
          "effective",
          "rationale",
          "change_count");
  private static final ImmutableList<String> BALLOT_COLUMNS =
      ImmutableList.of(
          "yes_nodes",
          "no_nodes",
          "abstain_nodes",
          "late_yes_nodes",
          "late_no_nodes",
          "late_abstain_nodes");

  /** They come last, so that the other columns keep their positions. */
  private static final ImmutableList<String> LAST_COLUMNS =
      ImmutableList.of("weight_epoch", "conflict_epoch", "conflict_kind", "cause");

  private final boolean isCsv;
  private final EntryQuery query;
  private final CsvLines csvLines;

  EntryFormatter(boolean isCsv, EntryQuery query) {
    this.isCsv = isCsv;
    this.query = query;
    csvLines =
        new CsvLines(
            ImmutableList.<String>builder()
                .addAll(CSV_COLUMNS)
                .addAll(query.hasBallots() ? BALLOT_COLUMNS : List.of())
                .addAll(LAST_COLUMNS)
                .build());
  }

  String formatHeader() {
    return isCsv ? csvLines.formatHeader() : "";
  }

  /**
   * Adds to the fields of the entry its hash, the total weight of {@code snapshot} and those of its
   * proposal.
   */
  String formatEntry(ProvenEntry item, Snapshot snapshot) {
    Entry entry = item.entry();
    ObjectNode row = Json.MAPPER.valueToTree(entry);
    row.put("entry_hash", entry.computeHash().toHex())
        .put("total_weight", snapshot.totalWeight())
        .put("time", Times.formatTime(entry.timestampMs()));
    if (!(entry.content() instanceof Entry.Decision decision)) {
      return isCsv ? csvLines.formatRow(row) : row + "\n";
    }
    if (item.ballots() != null) {
      addBallots(row, item.ballots(), snapshot);
    }
    Proposal proposal = requireNonNull(item.proposal()).proposal();
    if (!isCsv) {
      return row.setAll(Json.MAPPER.<ObjectNode>valueToTree(proposal)) + "\n";
    }
    row.put("member_id", proposal.memberId())
        .put("deadline", Times.formatTime(proposal.deadlineMs()))
        .put("effective", Times.formatTime(proposal.effectiveMs()))
        .put("rationale", Strings.emptyToNull(proposal.rationale()))
        .put("change_count", proposal.changeCount());
    StringBuilder lines = new StringBuilder();
    List<KeyChange> changes = proposal.changes();
    for (int index = 0; index < changes.size(); index++) {
      KeyChange change = changes.get(index);
      if (query.matchesChange(change)) {
        row.put("type", change.type())
            .put("key", change.key())
            .put("value", change.value())
            .put("key_version", decision.getKeyVersion(index));
        lines.append(csvLines.formatRow(row));
      }
    }
    return lines.toString();
  }

  /** A CSV cell holds the node IDs with spaces between them. */
  private void addBallots(ObjectNode row, EntryBallots ballots, Snapshot snapshot) {
    Map<String, List<String>> nodeIdsByColumn = Maps.toMap(BALLOT_COLUMNS, _ -> new ArrayList<>());
    for (int nodeIndex = 0; nodeIndex < snapshot.nodeCount(); nodeIndex++) {
      Choice choice = ballots.getChoice(nodeIndex);
      if (choice != Choice.BLANK) {
        String column = (ballots.isLate(nodeIndex) ? "late_" : "") + Json.toName(choice) + "_nodes";
        requireNonNull(nodeIdsByColumn.get(column)).add(snapshot.getNode(nodeIndex).nodeId());
      }
    }
    nodeIdsByColumn.forEach(
        (column, nodeIds) ->
            row.set(
                column,
                isCsv
                    ? row.textNode(String.join(" ", nodeIds))
                    : Json.MAPPER.valueToTree(nodeIds)));
  }
}
