package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import coop.cirrane.cli.table.CsvLines;
import coop.cirrane.cli.table.Table;
import coop.cirrane.cli.table.TableRow;
import coop.cirrane.core.json.Json;
import java.math.BigDecimal;
import java.text.DateFormatSymbols;
import java.util.Currency;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts the cells of a spreadsheet's value column to JSON text, and never guesses a number. */
final class ValueCells {
  private static final Pattern DECIMAL_COMMA = Pattern.compile("-?(0|[1-9][0-9]*),[0-9]+");
  private static final Pattern THOUSANDS_OR_DECIMAL =
      Pattern.compile("-?[1-9][0-9]{0,2}[.,][0-9]{3}");

  /**
   * An optional currency of letters before a number. Without a symbol, a period or a space, the
   * letters must be an ISO 4217 code or precede decimals, since v1.10 and CO2 are names.
   */
  private static final String CURRENCY_PREFIX =
      "([-+(\u2212]?(\\p{L}{1,3}[\\p{Sc}./]|(\\p{L}{1,2}|[A-Z]{3})\\h"
          + "|(?![vV][0-9])\\p{L}{1,3}(?=\\h?[0-9]+[.,][0-9]{2})|"
          + Currency.getAvailableCurrencies().stream()
              .map(Currency::getCurrencyCode)
              .collect(Collectors.joining("|"))
          + "))?";

  /** Digits with signs, separators and symbols, and perhaps a currency, but no words. */
  private static final Pattern FORMATTED_NUMBER =
      Pattern.compile(
          CURRENCY_PREFIX + "[^\\p{L}\\p{N}]*\\p{N}[^\\p{L}]*([eE][+-]?[0-9]+|\\h[A-Z]{3})?");

  /** A formula, or an error in any language. */
  private static final Pattern SPREADSHEET_ARTIFACT =
      Pattern.compile("=.*|#[\\p{Lu}/0]+|#\\S+[!?]|Err:[0-9]+", Pattern.DOTALL);

  /** An optional day, a word that can name a month, and a day or year. */
  private static final Pattern DATE_WITH_WORD =
      Pattern.compile("(?:[0-9]{1,2}[-./\\h]{1,2})?([\\p{L}\\p{M}]+)[-./\\h]{1,2}[0-9]{2,4}");

  /**
   * These English words are also Italian or Portuguese months, which spreadsheets write in lower or
   * title case.
   */
  private static final Pattern NUMBERED_NAME = Pattern.compile("(GEN|SET|OUT)\\P{L}+");

  /** How spreadsheets in other languages write TRUE and FALSE. */
  private static final Pattern LOCALIZED_BOOLEAN =
      Pattern.compile(
          "WAHR|FALSCH|VRAI|FAUX|VERDADERO|VERDADEIRO|VERO|FALSO|WAAR|ONWAAR|SAND|FALSK|SANT|FALSKT"
              + "|SANN|USANN|TOSI|EPÄTOSI|PRAWDA|FAŁSZ|PRAVDA|NEPRAVDA|IGAZ|HAMIS|DOĞRU|YANLIŞ|ИСТИНА|ЛОЖЬ");

  /** How a spreadsheet writes a large number, with only the digits that it displays. */
  private static final Pattern SPREADSHEET_EXPONENT =
      Pattern.compile("-?[1-9](\\.[0-9]{1,30})?E\\+[0-9]{2,3}");

  /** Loading every locale is slow, so only a cell in the form of a date causes it. */
  private static final Supplier<Set<String>> MONTH_NAMES =
      Suppliers.memoize(ValueCells::loadMonthNames);

  /** A number with a letter for a digit, or a placeholder for a number. */
  private static final Pattern NEAR_NUMBER =
      Pattern.compile(
          "(?=.*[0-9])[+-]?[0-9OoIl.,]+"
              + "|[^\\p{L}\\p{N}]+|(?i:t\\.?b\\.?[acd]\\.?|n[./]?a\\.?|nan|null|todo|-?inf(inity)?)");

  /** A number, perhaps after a currency, and a unit such as m3, EUR / kWh or ct per kWh. */
  private static final Pattern NUMBER_WITH_UNIT =
      Pattern.compile(
          CURRENCY_PREFIX
              + "[^\\p{L}\\p{N}]*+[0-9][0-9.,'\u2019\\h]*+((?!per\\h)[^0-9\\h/]++[23]?\\h?)?"
              + "((/|per\\h)\\h?[^0-9\\h/]++[23]?\\h?){0,4}");

  private final boolean mayHaveDecimalCommas;
  private final Set<String> typesWithNumbers = new HashSet<>();

  /** Spreadsheets choose a delimiter other than the comma where the comma marks decimals. */
  ValueCells(Table table) {
    boolean hasDecimalComma = false;
    for (TableRow row : table.rows()) {
      String cell = row.findText("value").orElse("");
      boolean isDecimalComma = DECIMAL_COMMA.matcher(cell).matches();
      hasDecimalComma |= isDecimalComma && !THOUSANDS_OR_DECIMAL.matcher(cell).matches();
      if (isDecimalComma || CsvLines.isJsonNumber(cell)) {
        typesWithNumbers.add(getTypeKey(row));
      }
    }
    mayHaveDecimalCommas = hasDecimalComma || table.delimiter() != ',';
  }

  private static String getTypeKey(TableRow row) {
    return row.findText("type").orElse("").toLowerCase(Locale.ROOT);
  }

  private static Set<String> loadMonthNames() {
    Set<String> names = new HashSet<>();
    names.add("mrz"); // German Excel's March, which the JDK lacks.
    for (Locale locale : Locale.getAvailableLocales()) {
      DateFormatSymbols symbols = DateFormatSymbols.getInstance(locale);
      Stream.of(symbols.getShortMonths(), symbols.getMonths())
          .flatMap(Stream::of)
          .forEach(name -> names.add(name.replace(".", "").toLowerCase(Locale.ROOT)));
    }
    return names;
  }

  private static boolean isDate(String cell) {
    Matcher matcher = DATE_WITH_WORD.matcher(cell);
    return matcher.matches()
        && !NUMBERED_NAME.matcher(cell).matches()
        && MONTH_NAMES.get().contains(matcher.group(1).toLowerCase(Locale.ROOT));
  }

  String toJson(TableRow row) {
    String cell = row.getText("value");
    checkArgument(
        !THOUSANDS_OR_DECIMAL.matcher(cell).matches()
            || (cell.contains(".") && !mayHaveDecimalCommas),
        "value \"%s\" is ambiguous, because its separator can mark thousands or decimals; omit a thousands separator, or append a 0 to decimals",
        cell);
    checkArgument(
        !SPREADSHEET_EXPONENT.matcher(cell).matches() || new BigDecimal(cell).scale() >= 0,
        "value \"%s\" may be rounded; write all of its digits",
        cell);
    checkArgument(
        !LOCALIZED_BOOLEAN.matcher(cell).matches(),
        "value \"%s\" looks like a localized boolean; write true or false, or put text in double quotes",
        cell);
    if (cell.startsWith("{")
        || cell.startsWith("[")
        || cell.startsWith("\"")
        || cell.equals("null")
        || CsvLines.isJsonNumber(cell)) {
      return cell;
    }
    if (cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false")) {
      return cell.toLowerCase(Locale.ROOT);
    }
    if (DECIMAL_COMMA.matcher(cell).matches()) {
      return cell.replace(',', '.');
    }
    checkArgument(
        !FORMATTED_NUMBER.matcher(cell).matches()
            && !SPREADSHEET_ARTIFACT.matcher(cell).matches()
            && !isDate(cell),
        "value \"%s\" looks like a formatted number, a date or a formula; write a plain number such as 1234.5, or put text in double quotes",
        cell);
    checkArgument(
        !typesWithNumbers.contains(getTypeKey(row)),
        "value \"%s\" is text, but other rows of its type hold numbers; write a plain number, or put text in double quotes",
        cell);
    checkArgument(
        !NEAR_NUMBER.matcher(cell).matches() && !NUMBER_WITH_UNIT.matcher(cell).matches(),
        "value \"%s\" looks like a mistyped number, a number with a unit or a placeholder; write a plain number such as 1234.5, or put text in double quotes",
        cell);
    return Json.MAPPER.getNodeFactory().textNode(cell).toString();
  }
}
