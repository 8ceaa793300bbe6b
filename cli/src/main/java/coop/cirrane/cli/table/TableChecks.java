package coop.cirrane.cli.table;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses the tables in which a cell would be ignored or read in the wrong column. */
record TableChecks(Path file, TableSchema schema, Header header, Predicate<String> isTypeName) {
  private static final Pattern INTEGER_PART = Pattern.compile("[+-]?[0-9]+(\\.[0-9]{3})*");

  /** What follows the comma of 0,15 or 1,250.5, perhaps with a symbol or a currency code. */
  private static final Pattern NUMBER_REMAINDER =
      Pattern.compile("[0-9]+(\\.[0-9]+)?([eE][+-]?[0-9]+)?(\\h?(%|\\p{Sc}|[A-Z]{3})(/\\p{L}+)?)?");

  private static final Pattern NAME = Pattern.compile("[\\w.-]+");
  private static final Pattern WORDS = Pattern.compile("\\p{L}[\\p{L}\\p{N}_. -]*+");
  private static final Pattern TYPE_NAME = Pattern.compile("\\p{Alnum}++_\\w++");

  void checkHeader() {
    List<String> keys = header.listKeys();
    for (String column : schema.listColumns()) {
      if (header.indexOf(column) != keys.lastIndexOf(Header.toKey(column))) {
        throw createError(header.lineNumber(), "column " + column + " appears more than once");
      }
    }
    for (int index = 0; index < keys.size(); index++) {
      if (!keys.get(index).isEmpty() && !isKnown(index) && !header.isNotesColumn(index)) {
        checkUnknownColumn(index);
      }
    }
  }

  /** Ignoring a header such as "Deadline (days)" or "Version" would silently apply a default. */
  private void checkUnknownColumn(int index) {
    String name = header.names().get(index);
    for (String column : schema.optionalColumns()) {
      if (header.indexOf(column) < 0
          && Stream.of(column.split("_")).anyMatch(Header.toKey(name)::contains)) {
        throw createError(
            header.lineNumber(),
            "column %d resembles %s; name it exactly so, or remove it"
                .formatted(index + 1, column));
      }
    }
    if (schema.isClosed()) {
      throw createError(
          header.lineNumber(),
          "column %d \"%s\" is unknown; the columns are %s; start a header with # to have its column ignored"
              .formatted(index + 1, name, String.join(", ", schema.listColumns())));
    }
  }

  /** Sorting a whole sheet moves data rows above its header. */
  void checkTitleRow(Row<List<String>> row) {
    if (row.value().stream().filter(cell -> !cell.isEmpty()).count() > 1
        && fillsRequiredColumns(row)) {
      throw createError(
          row.lineNumber(),
          "the row is above the header, but fills every required column; move it below the header, or remove it");
    }
  }

  private boolean fillsRequiredColumns(Row<List<String>> row) {
    return schema.requiredColumns().stream()
        .noneMatch(column -> getCell(row, header.indexOf(column)).isEmpty());
  }

  /**
   * A stray opening quote and any later quote at the end of a cell join the rows between them.
   *
   * @param hasSpaces whether a space follows the record's first delimiter
   */
  void checkNoJoinedRows(long lineNumber, List<String> untrimmedCells, boolean hasSpaces) {
    untrimmedCells.forEach(cell -> checkNoLoneQuote(lineNumber, cell));
    List<String> lines =
        String.join(String.valueOf(header.delimiter()), untrimmedCells).lines().toList();
    String name = getName(new Row<>(lineNumber, untrimmedCells)).strip();
    int rowCellCount =
        untrimmedCells.size() < schema.requiredColumns().size()
            ? header.names().size()
            : Math.min(untrimmedCells.size(), header.names().size());
    Predicate<String> mayBeRow =
        line ->
            CharMatcher.is(header.delimiter()).countIn(line) + 1 >= rowCellCount
                || hasRowSpacing(line, hasSpaces)
                || resemblesShortRow(line, name);
    if (lines.size() > 1 && lines.stream().filter(mayBeRow).limit(2).count() == 2) {
      throw createError(
          lineNumber,
          "a double quote on an earlier line joins lines that resemble rows; close or remove it, or write the cell's text on one line");
    }
  }

  /** Returns the cell of the first required column, which holds a type or an ID. */
  private String getName(Row<List<String>> row) {
    return getCell(row, header.indexOf(schema.requiredColumns().getFirst()));
  }

  /**
   * A row of any words starts with a letter in its first required column, and has the spacing of
   * its record. Prose has a space after each delimiter.
   */
  private boolean hasRowSpacing(String line, boolean hasSpaces) {
    List<String> cells = Splitter.on(header.delimiter()).splitToList(line);
    int lastRequiredIndex =
        schema.requiredColumns().stream().mapToInt(header::indexOf).max().orElseThrow();
    return cells.size() > lastRequiredIndex
        && WORDS.matcher(getName(new Row<>(0, cells)).strip()).matches()
        && (hasSpaces
            || cells.stream()
                .skip(1)
                .limit(lastRequiredIndex)
                .anyMatch(cell -> !cell.startsWith(" ")));
  }

  /**
   * A row can omit its trailing cells. Unlike prose or JSON, it then has a cell with a type, or a
   * name and a number in their columns.
   */
  private boolean resemblesShortRow(String line, String recordName) {
    List<String> cells = Splitter.on(header.delimiter()).trimResults().splitToList(line);
    Row<List<String>> row = new Row<>(0, cells);
    boolean hasType =
        cells.stream()
            .anyMatch(
                cell ->
                    !cell.isEmpty()
                        && (cell.equalsIgnoreCase(recordName)
                            || TYPE_NAME.matcher(cell).matches()));
    boolean hasName =
        NAME.matcher(getName(row)).matches()
            && (!CsvLines.isJsonNumber(getName(row)) || CsvLines.isJsonNumber(recordName));
    boolean hasNumbers =
        schema.numberColumns().stream()
            .filter(schema.requiredColumns()::contains)
            .allMatch(
                column -> INTEGER_PART.matcher(getCell(row, header.indexOf(column))).lookingAt());
    // isTypeName comes last, because it can need a quorum.
    return cells.size() >= schema.requiredColumns().size()
        && (hasType || (hasName && hasNumbers) || streamTypeCandidates(cells).anyMatch(isTypeName));
  }

  /** A delimiter in an earlier column moves the type to the right. */
  private Stream<String> streamTypeCandidates(List<String> cells) {
    int typeIndex = header.indexOf(schema.requiredColumns().getFirst());
    return cells.stream()
        .skip(typeIndex)
        .limit(typeIndex == 0 ? 1 : cells.size())
        .filter(NAME.asMatchPredicate());
  }

  /** Two ditto marks quote everything between them, which would hide a row. */
  private void checkNoLoneQuote(long lineNumber, String untrimmedCell) {
    CharMatcher separator = CharMatcher.anyOf("\r\n" + header.delimiter());
    if (CharMatcher.anyOf("\r\n").matchesAnyOf(untrimmedCell)
        && untrimmedCell.indexOf(header.delimiter()) >= 0
        && separator.matches(
            untrimmedCell.charAt(
                CharMatcher.whitespace().negate().or(separator).indexIn(untrimmedCell)))) {
      throw createError(
          lineNumber,
          "a lone double quote on an earlier line joins several rows into one cell; remove the ditto marks");
    }
  }

  void checkRows(List<Row<List<String>>> rows) {
    List<String> keys = header.listKeys();
    int lastRequiredIndex =
        schema.requiredColumns().stream().mapToInt(header::indexOf).max().orElseThrow();
    for (Row<List<String>> row : rows) {
      List<String> cells = row.value();
      // A split required cell moves text beyond that index, even if the surplus cells are empty.
      if (cells.size() > keys.size()
          && cells.stream().skip(lastRequiredIndex + 1L).anyMatch(cell -> !cell.isEmpty())) {
        throw createError(
            row.lineNumber(),
            "the row has %d cells and the header %d; quote a value that contains '%c'"
                .formatted(cells.size(), keys.size(), header.delimiter()));
      }
      for (int index = 0; schema.isClosed() && index < keys.size(); index++) {
        if (keys.get(index).isEmpty() && !getCell(row, index).isEmpty()) {
          throw createError(
              row.lineNumber(),
              "column %d has no header, but holds \"%s\"; name the column, or quote a value that contains '%c'"
                  .formatted(index + 1, cells.get(index), header.delimiter()));
        }
      }
    }
    if (header.delimiter() == ',') {
      schema.numberColumns().forEach(column -> checkNoSplitNumber(rows, column));
    }
  }

  /**
   * An unquoted 0,15 fills two cells. Digits in the next cell are trusted only if every row must
   * have a number there and none omits trailing cells: a split row would then have been too long.
   */
  private void checkNoSplitNumber(List<Row<List<String>>> rows, String column) {
    int index = header.indexOf(column);
    int nextIndex = index + 1;
    // A date column refuses digits with a message of its own.
    if (index < 0
        || nextIndex == header.names().size()
        || (isKnown(nextIndex) && nextIndex == header.indexOf("effective"))) {
      return;
    }
    boolean holdsNumbers =
        isKnown(nextIndex)
            ? schema.numberColumns().stream().anyMatch(name -> header.indexOf(name) == nextIndex)
            : !header.isNotesColumn(nextIndex)
                && rows.stream()
                    .allMatch(row -> NUMBER_REMAINDER.matcher(getCell(row, nextIndex)).matches());
    if (holdsNumbers
        && schema.optionalColumns().stream().noneMatch(name -> header.indexOf(name) == nextIndex)
        && rows.stream().allMatch(row -> row.value().size() >= header.names().size())) {
      return;
    }
    for (Row<List<String>> row : rows) {
      if (mayBeSplit(row, index)) {
        throw createError(
            row.lineNumber(),
            "%s \"%s\" and the next cell \"%s\" can be one number that a comma has split; write the number without a comma, or %s"
                .formatted(
                    column,
                    getCell(row, index),
                    getCell(row, nextIndex),
                    holdsNumbers
                        ? "separate the columns with semicolons, or change their order"
                        : "start the next cell with a word"));
      }
    }
  }

  /** Free text accepts any unit after the digits, so no later check would refuse it. */
  private boolean mayBeSplit(Row<List<String>> row, int index) {
    Matcher remainder = NUMBER_REMAINDER.matcher(getCell(row, index + 1));
    boolean isFreeText =
        header.isNotesColumn(index + 1) || header.indexOf("rationale") == index + 1;
    return INTEGER_PART.matcher(getCell(row, index)).matches()
        && (isFreeText ? remainder.lookingAt() : remainder.matches());
  }

  private boolean isKnown(int index) {
    return schema.listColumns().stream().anyMatch(column -> header.indexOf(column) == index);
  }

  /** A row can omit its trailing cells, which are then empty. */
  static String getCell(Row<List<String>> row, int index) {
    return index < row.value().size() ? row.value().get(index) : "";
  }

  private IllegalArgumentException createError(long lineNumber, String cause) {
    return new TableRow(file, lineNumber, Map.of()).createError(cause);
  }
}
