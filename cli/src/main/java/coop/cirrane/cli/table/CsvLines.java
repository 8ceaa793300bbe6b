package coop.cirrane.cli.table;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats JSON objects as the lines of an RFC 4180 file that a spreadsheet opens safely. */
public record CsvLines(List<String> columns) {
  private static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][+-]?[0-9]+)?");

  public static boolean isJsonNumber(String text) {
    return JSON_NUMBER.matcher(text).matches();
  }

  public String formatHeader() {
    return String.join(",", columns) + "\r\n";
  }

  /** The column {@code value} holds JSON text, so a number in it is written as a number. */
  public String formatRow(JsonNode row) {
    return columns.stream()
        .map(column -> formatCell(row.path(column), column.equals("value")))
        .collect(Collectors.joining(",", "", "\r\n"));
  }

  /** A leading apostrophe keeps a spreadsheet from evaluating a member's text. */
  private static String formatCell(JsonNode cell, boolean isJsonText) {
    if (!cell.isTextual()) {
      return cell.isNull() ? "" : cell.asText();
    }
    String text = cell.textValue();
    if (isJsonText && isJsonNumber(text.strip())) {
      return text.strip();
    }
    boolean isFormula = !text.isBlank() && "=+-@'".indexOf(text.stripLeading().charAt(0)) >= 0;
    return '"' + (isFormula ? "'" : "") + text.replace("\"", "\"\"") + '"';
  }
}
