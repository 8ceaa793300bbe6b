package coop.cirrane.cli.storage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.archive.EntryDetails;
import java.util.stream.Collectors;

/** Formats entries as lines of CSV or JSON. */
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
          "entry_hash");

  static final String CSV_HEADER = String.join(",", CSV_COLUMNS) + "\r\n";

  private EntryFormatter() {}

  /**
   * Returns the fields of the entry, its hash, its epoch's total weight, and the proposal's fields.
   */
  static ObjectNode createRow(EntryDetails details, long totalWeight) {
    ObjectNode row = Json.MAPPER.valueToTree(details.entry());
    row.put("entry_hash", details.entry().computeHash().toHex()).put("total_weight", totalWeight);
    details
        .proposal()
        .ifPresent(signed -> row.setAll(Json.MAPPER.<ObjectNode>valueToTree(signed.proposal())));
    return row;
  }

  static String formatCsvLine(ObjectNode row) {
    return CSV_COLUMNS.stream()
        .map(column -> formatCell(row.path(column)))
        .collect(Collectors.joining(",", "", "\r\n"));
  }

  /**
   * Quotes as RFC 4180 does. A leading apostrophe keeps a spreadsheet from evaluating a member's
   * text.
   */
  private static String formatCell(JsonNode value) {
    if (!value.isTextual()) {
      return value.asText();
    }
    String text = value.textValue();
    boolean isFormula = !text.isBlank() && "=+-@'".indexOf(text.stripLeading().charAt(0)) >= 0;
    return '"' + (isFormula ? "'" : "") + text.replace("\"", "\"\"") + '"';
  }
}
