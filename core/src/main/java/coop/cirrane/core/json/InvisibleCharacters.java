package coop.cirrane.core.json;

import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the characters with which two different texts can look the same, or text can be reordered.
 */
public final class InvisibleCharacters {
  /**
   * Control, format, private-use and unassigned characters, separators other than the space, the
   * default-ignorable code points of Unicode, and the blank Braille pattern. ASCII controls are
   * left to the caller, because they are JSON's whitespace.
   */
  private static final Pattern PATTERN =
      Pattern.compile(
          "[[\\p{C}\\p{Z}\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}\\x{2800}\\x{3164}"
              + "\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{E0100}-\\x{E01EF}]&&[^\\x00-\\x20]]");

  private InvisibleCharacters() {}

  /** Replaces each with its JSON escape, so JSON text keeps its value. */
  public static String escapeText(String text) {
    return PATTERN
        .matcher(text)
        .replaceAll(
            match ->
                match
                    .group()
                    .chars()
                    .mapToObj("\\\\u%04x"::formatted)
                    .collect(Collectors.joining()));
  }
}
