package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import coop.cirrane.cli.DurationConverter;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.JsonLines;
import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.table.RowCollector;
import coop.cirrane.cli.table.Table;
import coop.cirrane.cli.table.TableReader;
import coop.cirrane.cli.table.TableRow;
import coop.cirrane.cli.table.TableSchema;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads proposals from a CSV or JSON Lines file. */
final class ProposalFile {
  private static final ImmutableList<String> REQUIRED_COLUMNS =
      ImmutableList.of("type", "key", "value");
  private static final ImmutableList<String> OPTIONAL_COLUMNS =
      ImmutableList.of("deadline", "expected_version");
  private static final Pattern JSON_FILE_NAME = Pattern.compile("(?i).*\\.(json|jsonl|ndjson)");

  private final Duration defaultDeadline;
  private final Genesis genesis;
  private final MemberKey memberKey;
  private final long nowMs = System.currentTimeMillis();

  ProposalFile(Duration defaultDeadline, Genesis genesis, MemberKey memberKey) {
    this.defaultDeadline = defaultDeadline;
    this.genesis = genesis;
    this.memberKey = memberKey;
  }

  /** Reports each invalid row to {@code output}, and then throws. */
  List<Row<Proposal>> readRows(Path file, Output output) throws IOException {
    if (JSON_FILE_NAME.matcher(file.toString()).matches()) {
      return JsonLines.readRows(file, output, this::convertObject);
    }
    Table table =
        TableReader.readTable(
            file,
            new TableSchema(
                REQUIRED_COLUMNS, OPTIONAL_COLUMNS, List.of("value", "expected_version"), true));
    ValueCells valueCells = new ValueCells(table);
    RowCollector<Proposal> rows = new RowCollector<>(file, output);
    table.rows().forEach(row -> rows.addRow(row.lineNumber(), () -> convertRow(row, valueCells)));
    return rows.finish();
  }

  private Proposal convertRow(TableRow row, ValueCells valueCells) {
    return createProposal(
        row.getText("type"),
        row.getText("key"),
        valueCells.toJson(row),
        row.findText("deadline"),
        row.findText("expected_version").isEmpty()
            ? Proposal.ANY_VERSION
            : row.getInteger("expected_version", 0, Limits.MAX_JSON_INTEGER));
  }

  private Proposal convertObject(JsonNode object) {
    object
        .fieldNames()
        .forEachRemaining(
            name ->
                checkArgument(
                    REQUIRED_COLUMNS.contains(name) || OPTIONAL_COLUMNS.contains(name),
                    "unexpected field \"%s\"; the fields are %s and optionally %s",
                    name,
                    REQUIRED_COLUMNS,
                    OPTIONAL_COLUMNS));
    checkArgument(object.has("value"), "value is missing");
    JsonNode version = object.path("expected_version");
    boolean hasVersion = object.hasNonNull("expected_version");
    checkArgument(
        !hasVersion
            || (version.isIntegralNumber()
                && version.canConvertToLong()
                && version.longValue() >= 0),
        "expected_version must be an integer >= 0, got %s",
        version);
    return createProposal(
        getText(object, "type"),
        getText(object, "key"),
        object.get("value").toString(),
        object.hasNonNull("deadline") ? Optional.of(getText(object, "deadline")) : Optional.empty(),
        hasVersion ? version.longValue() : Proposal.ANY_VERSION);
  }

  private static String getText(JsonNode object, String name) {
    checkArgument(object.path(name).isTextual(), "%s must be a string", name);
    return object.get(name).textValue();
  }

  private Proposal createProposal(
      String type, String key, String value, Optional<String> deadline, long expectedVersion) {
    // Spreadsheets capitalize cells.
    String knownType =
        genesis
            .findType(type)
            .or(() -> genesis.findType(type.toLowerCase(Locale.ROOT)))
            .map(ProposalType::name)
            .orElse(type);
    return new ProposalDraft(
            knownType,
            key,
            value,
            deadline.map(ProposalFile::parseDeadline).orElse(defaultDeadline),
            expectedVersion)
        .toProposal(genesis, memberKey, nowMs);
  }

  private static Duration parseDeadline(String text) {
    try {
      return DurationConverter.parseDuration(text);
    } catch (TypeConversionException e) {
      throw new IllegalArgumentException("deadline: " + e.getMessage(), e);
    }
  }
}
