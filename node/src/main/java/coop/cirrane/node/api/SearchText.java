package coop.cirrane.node.api;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** The comparison of a search for a part of a key. explorer/src/format.js has the same one. */
final class SearchText {
  private static final Pattern NONSPACING_MARKS = Pattern.compile("\\p{Mn}+");

  private SearchText() {}

  /** Removes the differences of letter case, accents and Unicode composition. */
  static String foldText(String text) {
    String decomposed = Normalizer.normalize(text, Normalizer.Form.NFD);
    return NONSPACING_MARKS.matcher(decomposed).replaceAll("").toUpperCase(Locale.ROOT);
  }
}
