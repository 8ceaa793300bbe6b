package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import coop.cirrane.cli.table.CsvLines;
import coop.cirrane.cli.table.Table;
import coop.cirrane.cli.table.TableRow;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the cells of a spreadsheet's value column to JSON text, and never guesses a number. */
final class ValueCells {
  private static final Pattern DECIMAL_COMMA = Pattern.compile("-?(0|[1-9][0-9]*),[0-9]+");
  private static final Pattern THOUSANDS_OR_DECIMAL =
      Pattern.compile("-?[1-9][0-9]{0,2}[.,][0-9]{3}");

  /**
   * An optional abbreviation before a number, such as a currency. Without a symbol, a period or a
   * space, its letters must precede decimals, since v1.10 and CO2 are names.
   */
  private static final String CURRENCY_PREFIX =
      "([-+(\u2212]?(\\p{L}{1,3}[\\p{Sc}./\\h]|(?![vV][0-9])\\p{L}{1,3}(?=[0-9]+[.,][0-9]{2})))?";

  /** Digits with signs, separators and symbols, and perhaps a currency, but no words. */
  private static final Pattern FORMATTED_NUMBER =
      Pattern.compile(
          CURRENCY_PREFIX + "[^\\p{L}\\p{N}]*\\p{N}[^\\p{L}]*([eE][+-]?[0-9]+|\\h[A-Z]{3})?");

  /** A formula, or an error in any language. */
  private static final Pattern SPREADSHEET_ARTIFACT =
      Pattern.compile("=.*|#[\\p{Lu}/0]+|#\\S+[!?]|Err:[0-9]+", Pattern.DOTALL);

  /** A day, a word and a year, or an abbreviated month and two digits. GEN-01 is a name. */
  private static final Pattern DATE_WITH_WORD =
      Pattern.compile(
          "[0-9]{1,2}[-./\\h]{1,2}[\\p{L}\\p{M}]+[-./\\h]{1,2}[0-9]{2,4}"
              + "|\\p{L}\\p{Ll}{2}(-|\\p{Ll}*\\.[-\\h]?)[0-9]{2}");

  /**
   * Programs write booleans and absent values in capitals or in title case, in the language of
   * their user: WAHR, Wahr and None.
   */
  private static final Pattern CAPITALIZED_WORD =
      Pattern.compile("[\\p{Lu}\\p{M}]{4,}+|\\p{Lu}[\\p{Ll}\\p{M}]{3,}+");

  /** The same words in lower case have no form of their own, so the common ones are listed. */
  private static final Pattern LOCALIZED_BOOLEAN =
      Pattern.compile(
          "(?iu)wahr|falsch|vrai|faux|verdadero|verdadeiro|vero|falso|waar|onwaar|sant|sann|usann"
              + "|falskt?|tosi|epätosi|prawda|fałsz|pravda|nepravda|igaz|hamis|doğru|yanlış"
              + "|adevărat|fals|benar|salah|истина|ложь|αληθές|ψευδές");

  /**
   * Up to three words before an amount, which can name its currency. Without a space, the word ends
   * in a lower-case letter, since v1.10, CO2 and zone-15 are names.
   */
  private static final Pattern WORD_AND_AMOUNT =
      Pattern.compile(
          "(([\\p{L}\\p{M}]++[.:]?\\h++){1,3}-?|[\\p{L}\\p{M}]++(?<=\\p{L}\\p{Ll}))[0-9][0-9.,'\\h]*+");

  /** How a spreadsheet writes a large number, with only the digits that it displays. */
  private static final Pattern SPREADSHEET_EXPONENT =
      Pattern.compile("-?[1-9](\\.[0-9]{1,30})?E\\+[0-9]{2,3}");

  /**
   * A number with grouped digits, a decimal comma before an exponent, a percent or a currency sign.
   */
  private static final Pattern CONVERTED_AMOUNT =
      Pattern.compile(
          "-?[1-9][0-9]{0,2}([.,'\\h][0-9]{3})+[.,][0-9]{1,2}|-?[1-9],[0-9]+E\\+[0-9]+"
              + "|-?\\p{Sc}\\h?-?[0-9][0-9.,]*|-?[0-9][0-9.,]*\\h?[%\\p{Sc}]");

  /** A number with a letter for a digit, or only punctuation. */
  private static final Pattern NEAR_NUMBER =
      Pattern.compile("(?=.*[0-9])[+-]?[0-9OoIl.,]+|[^\\p{L}\\p{N}]+");

  /** A number, perhaps after a currency, and a unit such as m3, EUR / kWh or ct per kWh. */
  private static final Pattern NUMBER_WITH_UNIT =
      Pattern.compile(
          CURRENCY_PREFIX
              + "[^\\p{L}\\p{N}]*+[0-9][0-9.,'\u2019\\h]*+((?!per\\h)[^0-9\\h/]++[23]?\\h?)?"
              + "((/|per\\h)\\h?[^0-9\\h/]++[23]?\\h?){0,4}");

  /** Word processors and spreadsheets replace typed double quotes. Only those mark JSON text. */
  private static final Pattern TYPOGRAPHIC_QUOTES =
      Pattern.compile(
          "[\\p{Pi}\\p{Pf}\u201E\u201A\u300C\u300E\uFF02'].*[\\p{Pi}\\p{Pf}\u300D\u300F\uFF02'\"]",
          Pattern.DOTALL);

  private final boolean mayHaveDecimalCommas;
  private final Set<String> typesWithScalars = new HashSet<>();

  /** Spreadsheets choose a delimiter other than the comma where the comma marks decimals. */
  ValueCells(Table table) {
    boolean hasDecimalComma = false;
    for (TableRow row : table.rows()) {
      String cell = row.findText("value").orElse("");
      boolean isDecimalComma = DECIMAL_COMMA.matcher(cell).matches();
      hasDecimalComma |= isDecimalComma && !THOUSANDS_OR_DECIMAL.matcher(cell).matches();
      if (isDecimalComma || CsvLines.isJsonNumber(cell) || isBoolean(cell)) {
        typesWithScalars.add(getTypeKey(row));
      }
    }
    mayHaveDecimalCommas = hasDecimalComma || table.delimiter() != ',';
  }

  private static String getTypeKey(TableRow row) {
    return row.findText("type").orElse("").toLowerCase(Locale.ROOT);
  }

  private static boolean isBoolean(String cell) {
    return cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false");
  }

  private static boolean isJson(String cell) {
    return cell.startsWith("{")
        || cell.startsWith("[")
        || cell.startsWith("\"")
        || cell.equals("null")
        || CsvLines.isJsonNumber(cell);
  }

  /** Returns whether the value is text without JSON quotes, whose type its author did not state. */
  static boolean isBareText(TableRow row) {
    String cell = row.getText("value");
    return !isJson(cell) && !isBoolean(cell) && !DECIMAL_COMMA.matcher(cell).matches();
  }

  static boolean isInTypographicQuotes(String cell) {
    return TYPOGRAPHIC_QUOTES.matcher(cell).matches();
  }

  static boolean isSpreadsheetArtifact(String cell) {
    return SPREADSHEET_ARTIFACT.matcher(cell).matches();
  }

  /** Converters write every cell of a table as a JSON string, whatever it holds. */
  static void checkJsonString(String text) {
    String cell = CharMatcher.whitespace().trimFrom(text);
    checkArgument(
        !cell.isEmpty()
            && !isJson(cell)
            && !isBoolean(cell)
            && !DECIMAL_COMMA.matcher(cell).matches()
            && !CONVERTED_AMOUNT.matcher(cell).matches()
            && !isSpreadsheetArtifact(cell)
            && !isInTypographicQuotes(cell),
        "value \"%s\" is a string, but looks like a converted cell that holds no text; write a number, boolean or object without quotes, or pass --literal to sign the string",
        Ascii.truncate(text, 80, "..."));
  }

  /** {@code currentValue} is JSON text, or null if the key has none. */
  static void checkKeyHoldsText(KeyChange change, @Nullable String currentValue, String remedy) {
    if (currentValue != null) {
      String json = currentValue.strip();
      checkArgument(
          json.startsWith("\"") || json.equals("null"),
          "value %s is text, but the key now has the value %s; write a value of that type, or %s",
          change.value(),
          Ascii.truncate(json, 80, "..."),
          remedy);
    }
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
    if (isJson(cell)) {
      return cell;
    }
    checkArgument(
        !isInTypographicQuotes(cell),
        "value %s has quotes that are not JSON's; write straight double quotes (\")",
        cell);
    if (isBoolean(cell)) {
      return cell.toLowerCase(Locale.ROOT);
    }
    if (DECIMAL_COMMA.matcher(cell).matches()) {
      return cell.replace(',', '.');
    }
    checkArgument(
        !FORMATTED_NUMBER.matcher(cell).matches()
            && !SPREADSHEET_ARTIFACT.matcher(cell).matches()
            && !DATE_WITH_WORD.matcher(cell).matches(),
        "value \"%s\" looks like a formatted number, a date or a formula; write a plain number such as 1234.5, or put text in double quotes",
        cell);
    checkArgument(
        !typesWithScalars.contains(getTypeKey(row)),
        "value \"%s\" is text, but other rows of its type hold numbers or booleans; write a plain number, true or false, or put text in double quotes",
        cell);
    checkArgument(
        !NEAR_NUMBER.matcher(cell).matches() && !NUMBER_WITH_UNIT.matcher(cell).matches(),
        "value \"%s\" looks like a mistyped number, a number with a unit or a placeholder; write a plain number such as 1234.5, or put text in double quotes",
        cell);
    checkArgument(
        !NumberSubstitutes.isSubstitute(cell) && !WORD_AND_AMOUNT.matcher(cell).matches(),
        "value \"%s\" looks like a placeholder, a price or a date; write a plain number such as 1234.5, or put text in double quotes",
        cell);
    checkArgument(
        !CAPITALIZED_WORD.matcher(cell).matches() && !LOCALIZED_BOOLEAN.matcher(cell).matches(),
        "value \"%s\" can be a localized boolean or a placeholder; write true, false or null, or put text in double quotes",
        cell);
    return Json.MAPPER.getNodeFactory().textNode(cell).toString();
  }
}
