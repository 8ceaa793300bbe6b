package coop.cirrane.cli.table;

import coop.cirrane.core.Limits;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * One data row of a table file. Column names are in lower snake case, and cells are trimmed.
 *
 * @param lineNumber the 1-based line of {@code file} on which the row ends
 */
public record TableRow(Path file, long lineNumber, Map<String, String> cells) {
  /** Digits, plain or in groups that no locale reads as a fraction, and then zero decimals. */
  private static final Pattern INTEGER =
      Pattern.compile(
          "[+-]?(?:(?:[0-9]{1,18}|[0-9]{1,3}(?:[\\h'\u2019][0-9]{3}){1,5})(?:[.,]0{1,2})?"
              + "|[0-9]{1,3}(?:,[0-9]{3}){1,5}\\.0{1,2}"
              + "|[0-9]{1,3}(?:\\.[0-9]{3}){1,5},0{1,2})");

  private static final Pattern SCIENTIFIC_NUMBER =
      Pattern.compile("[0-9]([.,][0-9]{1,20})?[eE]\\+?[0-9]{1,2}");

  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[0-9]{1,3}[.,][0-9]{3}");

  /** Returns the cell, or empty if the cell is blank or the table lacks {@code column}. */
  public Optional<String> findText(String column) {
    return Optional.ofNullable(cells.get(column)).filter(cell -> !cell.isEmpty());
  }

  public String getText(String column) {
    return findText(column).orElseThrow(() -> createError(column + " is empty"));
  }

  public long getInteger(String column, long min, long max) {
    String text = getText(column);
    if (AMBIGUOUS_NUMBER.matcher(text).matches()) {
      throw createError(
          "%s \"%s\" is ambiguous, because its separator can mark thousands or decimals; write digits only"
              .formatted(column, text));
    }
    if (SCIENTIFIC_NUMBER.matcher(text).matches()) {
      BigDecimal number = new BigDecimal(text.replace(',', '.'));
      if (number.scale() < 0) {
        throw createError(
            "%s \"%s\" may be rounded; write all of its digits".formatted(column, text));
      }
      if (number.stripTrailingZeros().scale() <= 0) {
        text = number.toBigInteger().toString();
      }
    }
    if (INTEGER.matcher(text).matches()) {
      long value = Long.parseLong(text.replaceFirst("[.,]0{1,2}$", "").replaceAll("[^-0-9]", ""));
      if (value >= min && value <= max) {
        return value;
      }
    }
    throw createError(
        "%s must be an integer in %d..%d, got \"%s\"".formatted(column, min, max, text));
  }

  /** Returns a cell that must be a node ID, member ID, region or type name. */
  public String getIdentifier(String column) {
    String text = getText(column);
    try {
      Limits.checkIdentifier(column, text);
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
    return text;
  }

  /** Returns an exception whose message names this row's file and line. */
  public IllegalArgumentException createError(String cause) {
    return new IllegalArgumentException(file + ", line " + lineNumber + ": " + cause);
  }
}
