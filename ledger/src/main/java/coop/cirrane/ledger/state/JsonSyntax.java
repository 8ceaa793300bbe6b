package coop.cirrane.ledger.state;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.ledger.LedgerLimits;

/**
 * Checks the grammar of RFC 8259 without building values. Block validity depends on the result, so
 * it must not vary with a parser library's version or limits.
 */
final class JsonSyntax {
  private static final int END = -1;

  private final String text;
  private int offset;

  private JsonSyntax(String text) {
    this.text = text;
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is exactly one JSON value. */
  static void checkValue(String text) {
    JsonSyntax syntax = new JsonSyntax(text);
    syntax.skipValue(0);
    syntax.require(syntax.peekChar() == END, "the end of the value");
  }

  private void skipValue(int depth) {
    skipWhitespace();
    switch (peekChar()) {
      case '{' -> skipContainer(depth + 1, '}');
      case '[' -> skipContainer(depth + 1, ']');
      case '"' -> skipString();
      case 't' -> skipLiteral("true");
      case 'f' -> skipLiteral("false");
      case 'n' -> skipLiteral("null");
      default -> skipNumber();
    }
    skipWhitespace();
  }

  private void skipContainer(int depth, char closingChar) {
    checkArgument(
        depth <= LedgerLimits.MAX_JSON_DEPTH,
        "value must be nested at most %s levels deep",
        LedgerLimits.MAX_JSON_DEPTH);
    offset++;
    skipWhitespace();
    if (acceptChar(closingChar)) {
      return;
    }
    do {
      if (closingChar == '}') {
        skipWhitespace();
        skipString();
        skipWhitespace();
        require(acceptChar(':'), "':'");
      }
      skipValue(depth);
    } while (acceptChar(','));
    require(acceptChar(closingChar), "',' or a closing bracket");
  }

  private void skipString() {
    require(acceptChar('"'), "a string");
    while (true) {
      skipUnescapedChars();
      if (acceptChar('"')) {
        return;
      }
      require(acceptChar('\\'), "a closing quotation mark");
      if (acceptChar('u')) {
        for (int digitIndex = 0; digitIndex < 4; digitIndex++) {
          require(acceptAnyChar("0123456789abcdefABCDEF"), "a hexadecimal digit");
        }
      } else {
        require(acceptAnyChar("\"\\/bfnrt"), "an escape character");
      }
    }
  }

  private void skipUnescapedChars() {
    int index = offset;
    for (; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character == '"' || character == '\\') {
        break;
      }
    }
    offset = index;
  }

  private void skipLiteral(String literal) {
    require(text.startsWith(literal, offset), literal);
    offset += literal.length();
  }

  private void skipNumber() {
    boolean isNegative = acceptChar('-');
    if (!acceptChar('0')) {
      skipDigits(isNegative ? "a digit" : "a JSON value");
    }
    if (acceptChar('.')) {
      skipDigits("a digit");
    }
    if (acceptAnyChar("eE")) {
      acceptAnyChar("+-");
      skipDigits("a digit");
    }
  }

  private void skipDigits(String expectation) {
    int startOffset = offset;
    while (peekChar() >= '0' && peekChar() <= '9') {
      offset++;
    }
    require(offset > startOffset, expectation);
  }

  private void skipWhitespace() {
    for (int next = peekChar();
        next == ' ' || next == '\n' || next == '\r' || next == '\t';
        next = peekChar()) {
      offset++;
    }
  }

  private int peekChar() {
    return offset < text.length() ? text.charAt(offset) : END;
  }

  private boolean acceptChar(char expected) {
    boolean isMatch = peekChar() == expected;
    offset += isMatch ? 1 : 0;
    return isMatch;
  }

  private boolean acceptAnyChar(String candidates) {
    boolean isMatch = candidates.indexOf(peekChar()) >= 0;
    offset += isMatch ? 1 : 0;
    return isMatch;
  }

  private void require(boolean condition, String expectation) {
    checkArgument(
        condition, "value is not valid JSON: expected %s at offset %s", expectation, offset);
  }
}
