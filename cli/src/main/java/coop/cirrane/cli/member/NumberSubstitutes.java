package coop.cirrane.cli.member;

import com.google.common.base.Suppliers;
import java.text.DateFormatSymbols;
import java.util.Currency;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognizes cells that stand for a number but have the form of a name: placeholders, prices after
 * an ISO 4217 code, and months. No current value reveals them for a new key, or in {@code sign}.
 */
final class NumberSubstitutes {
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?i)t\\.?b\\.?[acd]\\.?|n[./]?a\\.?|nan|null|todo|-?inf(inity)?");
  private static final Pattern CODE_AND_AMOUNT = Pattern.compile("[-+(\u2212]?([A-Z]{3})[0-9].*");
  private static final Pattern WORD_AND_YEAR =
      Pattern.compile("([\\p{L}\\p{M}]+)[-./\\h]{1,2}[0-9]{2,4}");

  /** Spreadsheets write these Italian or Portuguese months in lower or title case. */
  private static final Pattern NUMBERED_NAME = Pattern.compile("(GEN|SET|OUT)\\P{L}+");

  /** Loading every locale is slow, so only a cell in the form of a date causes it. */
  private static final Supplier<Set<String>> MONTH_NAMES =
      Suppliers.memoize(NumberSubstitutes::loadMonthNames);

  private static final Supplier<Set<String>> CURRENCY_CODES =
      Suppliers.memoize(
          () ->
              Set.copyOf(
                  Currency.getAvailableCurrencies().stream()
                      .map(Currency::getCurrencyCode)
                      .toList()));

  private NumberSubstitutes() {}

  static boolean isSubstitute(String cell) {
    return PLACEHOLDER.matcher(cell).matches() || isPrice(cell) || isMonth(cell);
  }

  private static boolean isPrice(String cell) {
    Matcher matcher = CODE_AND_AMOUNT.matcher(cell);
    return matcher.matches() && CURRENCY_CODES.get().contains(matcher.group(1));
  }

  private static boolean isMonth(String cell) {
    Matcher matcher = WORD_AND_YEAR.matcher(cell);
    return matcher.matches()
        && !NUMBERED_NAME.matcher(cell).matches()
        && MONTH_NAMES.get().contains(matcher.group(1).toLowerCase(Locale.ROOT));
  }

  private static Set<String> loadMonthNames() {
    Set<String> names = new HashSet<>();
    for (Locale locale : Locale.getAvailableLocales()) {
      DateFormatSymbols symbols = DateFormatSymbols.getInstance(locale);
      Stream.of(symbols.getShortMonths(), symbols.getMonths())
          .flatMap(Stream::of)
          .forEach(name -> names.add(name.replace(".", "").toLowerCase(Locale.ROOT)));
    }
    return names;
  }
}
