package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.Row;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses keys that a spreadsheet has altered, or that print like another key. */
final class KeyChecks {
  private static final String REMEDY = "correct it, or pass --literal to sign it as written";

  /** How spreadsheets and data frames write an ID that they have taken for a number. */
  private static final Pattern CONVERTED_NUMBER =
      Pattern.compile("[1-9](([.,][0-9]+)?[eE]\\+|[.,][0-9]+[eE])[0-9]{2,3}|[0-9]{6,}[.,]0+");

  /** A spreadsheet keeps 15 digits of a number, and writes zeros for the others. */
  private static final Pattern LONG_NUMBER = Pattern.compile("[1-9][0-9]{15,}");

  private static final Pattern TRUNCATED_NUMBER = Pattern.compile("[1-9][0-9]{14}0+");

  private KeyChecks() {}

  static void checkKey(String key) {
    checkArgument(
        CharMatcher.whitespace().trimFrom(key).equals(key),
        "key \"%s\" starts or ends with a space, and so differs from the key without it; %s",
        key,
        REMEDY);
    checkArgument(
        Output.escapeControlCharacters(key).equals(key),
        "key \"%s\" holds an invisible character, and so differs from a key that looks the same; %s",
        key,
        REMEDY);
    checkArgument(
        Normalizer.isNormalized(key, Normalizer.Form.NFC),
        "key \"%s\" is not in Unicode form NFC, and so differs from the same text as a keyboard types it; %s",
        key,
        REMEDY);
    checkArgument(
        !ValueCells.isInTypographicQuotes(key), "key \"%s\" includes its quotes; %s", key, REMEDY);
    checkArgument(
        !ValueCells.isSpreadsheetArtifact(key),
        "key \"%s\" looks like a spreadsheet's formula or error; %s",
        key,
        REMEDY);
    checkArgument(
        !CONVERTED_NUMBER.matcher(key).matches(),
        "key \"%s\" looks like an ID that was converted to a number; format its column as text and %s",
        key,
        REMEDY);
  }

  /** Checks a key that no file holds. */
  static void checkSingleKey(String key) {
    checkKey(key);
    checkArgument(!TRUNCATED_NUMBER.matcher(key).matches(), "%s", describeTruncation(key));
  }

  private static String describeTruncation(String key) {
    return "key \"%s\" has only zeros after its 15th digit, as a spreadsheet leaves a long number; format its column as text and %s"
        .formatted(key, REMEDY);
  }

  /** One long ID that ends in another digit shows that the file's IDs are whole. */
  static void checkLongNumbers(Path file, List<Row<ProposalDraft>> rows) {
    List<Row<String>> longKeys =
        rows.stream()
            .map(row -> row.map(draft -> draft.changes().getFirst().key()))
            .filter(row -> LONG_NUMBER.matcher(row.value()).matches())
            .toList();
    if (!longKeys.isEmpty()
        && longKeys.stream().allMatch(row -> TRUNCATED_NUMBER.matcher(row.value()).matches())) {
      throw new IllegalArgumentException(
          "%s, line %d: %s"
              .formatted(
                  file,
                  longKeys.getFirst().lineNumber(),
                  describeTruncation(longKeys.getFirst().value())));
    }
  }
}
