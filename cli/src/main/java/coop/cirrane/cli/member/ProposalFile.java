package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import coop.cirrane.cli.DurationConverter;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Times;
import coop.cirrane.cli.table.JsonLines;
import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.table.RowCollector;
import coop.cirrane.cli.table.Table;
import coop.cirrane.cli.table.TableReader;
import coop.cirrane.cli.table.TableRow;
import coop.cirrane.cli.table.TableSchema;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import picocli.CommandLine.TypeConversionException;

/** Reads one change per row from a CSV file, a JSON Lines file or a weight table. */
final class ProposalFile {
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of("type", "key", "value"),
          List.of("deadline", "expected_version", "effective", "rationale"),
          List.of("value", "expected_version"),
          true);
  private static final Pattern JSON_FILE_NAME = Pattern.compile("(?i).*\\.(json|jsonl|ndjson)");
  private static final Pattern JSON_VERSION = Pattern.compile("([0-9]{1,18})(\\.0)?");

  private final ProposalFactory factory;
  private final ProposalDraft defaults;
  private final long defaultVersion;
  private final boolean isLiteral;

  /**
   * {@code defaults} and {@code defaultVersion} fill the cells that a row leaves empty. With {@code
   * isLiteral}, keys, rationales and the strings of a JSON file are taken as they are.
   */
  ProposalFile(
      ProposalFactory factory, ProposalDraft defaults, long defaultVersion, boolean isLiteral) {
    this.isLiteral = isLiteral;
    this.factory = factory;
    this.defaults = defaults;
    this.defaultVersion = defaultVersion;
  }

  /** Reports each invalid row to {@code output}, and then throws. */
  List<Row<ProposalDraft>> readRows(Path file, Output output) throws IOException {
    List<Row<ProposalDraft>> drafts =
        JSON_FILE_NAME.matcher(file.toString()).matches()
            ? readObjects(file, output)
            : readTable(file, output);
    if (!isLiteral) {
      KeyChecks.checkLongNumbers(file, drafts);
    }
    return drafts;
  }

  private List<Row<ProposalDraft>> readObjects(Path file, Output output) throws IOException {
    List<Row<ProposalDraft>> drafts = JsonLines.readRows(file, output, this::convertObject);
    if (!isLiteral) {
      checkText(
          drafts.stream()
              .filter(row -> row.value().changes().getFirst().value().startsWith("\""))
              .toList(),
          "pass --literal to sign the string",
          new RowCollector<>(file, output));
    }
    return drafts;
  }

  private List<Row<ProposalDraft>> readTable(Path file, Output output) throws IOException {
    checkArgument(
        !Files.readAttributes(file, BasicFileAttributes.class).isOther(),
        "%s is a pipe or a device, but a table is read several times; save it to a file first",
        file);
    RowCollector<ProposalDraft> rows = new RowCollector<>(file, output);
    if (!TableReader.hasColumns(file, SCHEMA.requiredColumns()) && WeightFile.isWeightTable(file)) {
      for (Row<KeyChange> row :
          WeightFile.readChanges(
              file,
              factory.getSession("a table of node_id and weight").getCurrentEpoch().snapshot(),
              output)) {
        rows.addRow(
            row.lineNumber(),
            () ->
                createDraft(
                    row.value().withExpectedVersion(defaultVersion), _ -> Optional.empty()));
      }
      return rows.finish();
    }
    Table table = TableReader.readTable(file, SCHEMA, factory::isTypeName);
    ValueCells valueCells = new ValueCells(table);
    table.rows().forEach(row -> rows.addRow(row.lineNumber(), () -> convertRow(row, valueCells)));
    List<Row<ProposalDraft>> drafts = rows.finish();
    checkText(
        IntStream.range(0, drafts.size())
            .filter(index -> ValueCells.isBareText(table.rows().get(index)))
            .mapToObj(drafts::get)
            .toList(),
        "put text in double quotes",
        new RowCollector<>(file, output));
    return drafts;
  }

  /** A cell that is no number or boolean here can be one in its author's spreadsheet. */
  private void checkText(
      List<Row<ProposalDraft>> drafts, String remedy, RowCollector<KeyChange> checkedRows) {
    List<Row<KeyChange>> textRows =
        drafts.stream()
            .map(row -> row.map(draft -> draft.changes().getFirst()))
            .filter(row -> !ProposalType.isGovernance(row.value().type(), RulesVersion.LATEST))
            .toList();
    if (textRows.isEmpty()) {
      return;
    }
    Map<KeySchedule.Key, String> currentValues =
        factory.fetchValues(
            textRows.stream().map(row -> Schedules.toKey(row.value())).distinct().toList());
    for (Row<KeyChange> row : textRows) {
      checkedRows.addRow(
          row.lineNumber(),
          () -> {
            ValueCells.checkKeyHoldsText(
                row.value(), currentValues.get(Schedules.toKey(row.value())), remedy);
            return row.value();
          });
    }
    var _ = checkedRows.finish();
  }

  private ProposalDraft convertRow(TableRow row, ValueCells valueCells) {
    long version =
        row.findText("expected_version")
            .map(
                cell ->
                    cell.equalsIgnoreCase(ProposalDraft.CURRENT_VERSION_NAME)
                        ? ProposalDraft.CURRENT_VERSION
                        : row.getInteger("expected_version", 0, Limits.MAX_JSON_INTEGER))
            .orElse(defaultVersion);
    return createDraft(
        new KeyChange(
            factory.getTypeName(row.getText("type")),
            row.getText("key"),
            valueCells.toJson(row),
            version),
        row::findText);
  }

  private ProposalDraft convertObject(JsonNode object) {
    object
        .fieldNames()
        .forEachRemaining(
            name ->
                checkArgument(
                    SCHEMA.requiredColumns().contains(name)
                        || SCHEMA.optionalColumns().contains(name),
                    "unexpected field \"%s\"; the fields are %s and optionally %s",
                    name,
                    SCHEMA.requiredColumns(),
                    SCHEMA.optionalColumns()));
    checkArgument(object.has("value"), "value is missing");
    String type = factory.getTypeName(getText(object, "type"));
    if (!isLiteral
        && object.get("value").isTextual()
        && !ProposalType.isGovernance(type, RulesVersion.LATEST)) {
      ValueCells.checkJsonString(object.get("value").textValue());
    }
    return createDraft(
        new KeyChange(
            type,
            getText(object, "key"),
            object.get("value").toString(),
            hasCell(object, "expected_version")
                ? parseVersion(object.get("expected_version"))
                : defaultVersion),
        name -> hasCell(object, name) ? Optional.of(getText(object, name)) : Optional.empty());
  }

  /** Converters write an empty cell as an empty string. */
  private static boolean hasCell(JsonNode object, String name) {
    return object.hasNonNull(name) && !"".equals(object.get(name).textValue());
  }

  private static long parseVersion(JsonNode version) {
    if (ProposalDraft.CURRENT_VERSION_NAME.equals(version.textValue())) {
      return ProposalDraft.CURRENT_VERSION;
    }
    // Data frames write an integer column that has gaps as 3.0, and CSV converters as "3".
    Matcher integer = JSON_VERSION.matcher(version.asText());
    checkArgument(
        integer.matches(),
        "expected_version must be an integer >= 0 or \"current\", got %s",
        version);
    return Long.parseLong(integer.group(1));
  }

  private static String getText(JsonNode object, String name) {
    checkArgument(object.path(name).isTextual(), "%s must be a string", name);
    return object.get(name).textValue();
  }

  private ProposalDraft createDraft(KeyChange change, Function<String, Optional<String>> findCell) {
    if (!isLiteral) {
      KeyChecks.checkKey(change.key());
      findCell
          .apply("rationale")
          .ifPresent(
              cell ->
                  checkArgument(
                      !ValueCells.isSpreadsheetArtifact(cell),
                      "rationale \"%s\" looks like a spreadsheet's formula or error; correct it, or pass --literal to sign it as written",
                      Ascii.truncate(cell, 80, "...")));
    }
    return factory.checkDraft(
        new ProposalDraft(
            List.of(change),
            findCell.apply("rationale").orElse(defaults.rationale()),
            findCell
                .apply("effective")
                .map(cell -> OptionalLong.of(Times.parseStartMs("effective", cell)))
                .orElse(defaults.effectiveMs()),
            findCell
                .apply("deadline")
                .map(ProposalFile::parseDeadline)
                .orElse(defaults.deadline())));
  }

  private static Duration parseDeadline(String text) {
    try {
      return DurationConverter.parseDuration(text);
    } catch (TypeConversionException e) {
      throw new IllegalArgumentException("deadline: " + e.getMessage(), e);
    }
  }
}
