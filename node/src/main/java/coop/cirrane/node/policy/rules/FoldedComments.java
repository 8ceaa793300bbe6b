package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * YAML joins the lines of every scalar but a literal one, so a CEL comment in it would extend over
 * the later lines of the condition.
 */
final class FoldedComments {
  /** CEL's raw and escaped string literals, and in group 1 a comment. */
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile(
          String.join(
              "|",
              "(//[^\n]*+)",
              "[rR](?:\"\"\".*?\"\"\"|'''.*?'''|\"[^\"]*+\"|'[^']*+')",
              "\"\"\"(?:[^\"\\\\]++|\\\\.|\"(?!\"\"))*+\"\"\"",
              "'''(?:[^'\\\\]++|\\\\.|'(?!''))*+'''",
              "\"(?:[^\"\\\\]++|\\\\.)*+\"",
              "'(?:[^'\\\\]++|\\\\.)*+'"),
          Pattern.DOTALL);

  private FoldedComments() {}

  /** Throws unless each comment of {@code condition} lies within one of {@code sourceLines}. */
  static void checkCondition(String condition, List<String> sourceLines, int lineNumber) {
    Matcher matcher = STRING_OR_COMMENT.matcher(condition);
    while (sourceLines.size() > 1 && matcher.find()) {
      String comment = matcher.group(1);
      checkArgument(
          comment == null || sourceLines.stream().anyMatch(line -> line.contains(comment.strip())),
          "line %s: YAML joins the lines of this condition, so a // comment removes the later ones;"
              + " write it as \"when: |\"",
          lineNumber);
    }
  }
}
