package coop.cirrane.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Reads a CSV file as spreadsheets save it. The header is the first row that holds every required
 * column, under one of the delimiters; title rows above it and empty rows are skipped.
 */
public final class TableReader {
  public static final int MAX_FILE_BYTES = 64 << 20;

  private static final int MAX_HEADER_LINE_NUMBER = 50;
  private static final ImmutableList<Character> DELIMITERS = ImmutableList.of(',', ';', '\t', '|');

  private final Path file;
  private final String text;

  private TableReader(Path file) throws IOException {
    this.file = file;
    text = readText(file);
  }

  /** Reads a table without number columns, and ignores the file's other columns. */
  public static List<TableRow> readRows(
      Path file, List<String> requiredColumns, List<String> optionalColumns) throws IOException {
    return readTable(file, new TableSchema(requiredColumns, optionalColumns, List.of(), false))
        .rows();
  }

  /** Throws {@link IllegalArgumentException} with the line and the cause for any other file. */
  public static Table readTable(Path file, TableSchema schema) throws IOException {
    return readTable(file, schema, _ -> false);
  }

  /** A line of a quoted cell resembles a row if {@code isTypeName} accepts its type column. */
  public static Table readTable(Path file, TableSchema schema, Predicate<String> isTypeName)
      throws IOException {
    TableReader reader = new TableReader(file);
    Header header = reader.findHeader(schema.requiredColumns());
    TableChecks checks = new TableChecks(file, schema, header, isTypeName);
    checks.checkHeader();
    List<Row<List<String>>> rows = reader.readDataRows(header, checks);
    checks.checkRows(rows);
    Map<String, Integer> indexesByColumn =
        Maps.toMap(
            Iterables.filter(schema.listColumns(), column -> header.indexOf(column) >= 0),
            header::indexOf);
    return new Table(
        header.delimiter(),
        rows.stream()
            .map(
                row ->
                    new TableRow(
                        file,
                        row.lineNumber(),
                        Maps.transformValues(
                            indexesByColumn, index -> TableChecks.getCell(row, index))))
            .toList());
  }

  /** Returns whether the file has a header row with all of {@code columns}. */
  public static boolean hasColumns(Path file, List<String> columns) throws IOException {
    return new TableReader(file).findClosestHeader(columns).listMissing(columns).isEmpty();
  }

  private static String readText(Path file) throws IOException {
    checkArgument(!Files.isDirectory(file), "%s is a directory, expected a CSV file", file);
    try (BOMInputStream input =
        BOMInputStream.builder()
            .setInputStream(Files.newInputStream(file))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get()) {
      Charset charset =
          Charset.forName(Objects.requireNonNullElse(input.getBOMCharsetName(), "UTF-8"));
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      checkArgument(bytes.length <= MAX_FILE_BYTES, "%s exceeds %s bytes", file, MAX_FILE_BYTES);
      return charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8 text; save it as CSV UTF-8", e);
    }
  }

  private Header findHeader(List<String> requiredColumns) throws IOException {
    Header header = findClosestHeader(requiredColumns);
    List<String> missingColumns = header.listMissing(requiredColumns);
    if (!missingColumns.isEmpty()) {
      throw createError(
          header.lineNumber(),
          "expected a header row with the columns %s; missing: %s"
              .formatted(String.join(", ", requiredColumns), String.join(", ", missingColumns)));
    }
    return header;
  }

  /** Returns the first of the rows that hold the most of {@code columns}. */
  private Header findClosestHeader(List<String> columns) throws IOException {
    Header closest = new Header(',', 1, List.of());
    for (char delimiter : DELIMITERS) {
      try (CSVParser parser =
          createFormat(delimiter)
              .setTrailingData(true)
              .setLenientEof(true)
              .get()
              .parse(new StringReader(text))) {
        for (CSVRecord row : parser) {
          Header header = new Header(delimiter, parser.getCurrentLineNumber(), row.toList());
          if (header.listMissing(columns).size() < closest.listMissing(columns).size()) {
            closest = header;
          }
          if (closest.listMissing(columns).isEmpty()) {
            return closest;
          }
          if (parser.getCurrentLineNumber() >= MAX_HEADER_LINE_NUMBER) {
            break;
          }
        }
      }
    }
    return closest;
  }

  private List<Row<List<String>>> readDataRows(Header header, TableChecks checks)
      throws IOException {
    List<Row<List<String>>> rows = new ArrayList<>();
    long lineNumber = 0;
    try (CSVParser parser = createFormat(header.delimiter()).get().parse(new StringReader(text))) {
      for (CSVRecord row : parser) {
        lineNumber = parser.getCurrentLineNumber();
        int delimiterIndex = text.indexOf(header.delimiter(), (int) row.getCharacterPosition());
        checks.checkNoJoinedRows(
            lineNumber, row.toList(), text.startsWith(" ", delimiterIndex + 1));
        List<String> cells = row.stream().map(CharMatcher.whitespace()::trimFrom).toList();
        if (lineNumber < header.lineNumber()) {
          checks.checkTitleRow(new Row<>(lineNumber, cells));
        } else if (lineNumber > header.lineNumber() && !cells.stream().allMatch(String::isEmpty)) {
          rows.add(new Row<>(lineNumber, cells));
        }
      }
    } catch (UncheckedIOException e) {
      throw createError(lineNumber + 1, "invalid quoting: " + e.getMessage());
    }
    if (rows.isEmpty()) {
      throw createError(header.lineNumber(), "no data row follows the header");
    }
    return rows;
  }

  private static CSVFormat.Builder createFormat(char delimiter) {
    return CSVFormat.DEFAULT.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true);
  }

  private IllegalArgumentException createError(long lineNumber, String cause) {
    return new TableRow(file, lineNumber, Map.of()).createError(cause);
  }
}
