package coop.cirrane.ledger.state;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.ledger.LedgerLimits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Checks the grammar of RFC 8259 without building values. Block validity depends on the result, so
 * it must not vary with a parser library's version or limits.
 */
final class JsonSyntax {
  private static final int END = -1;

  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  /** Valid UTF-8, in which no byte of a longer character is special. */
  private final ByteBuffer text;

  private int offset;

  private JsonSyntax(ByteBuffer text) {
    this.text = text;
    offset = text.position();
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is exactly one JSON value. */
  static void checkValue(String text) {
    checkValue(ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)));
  }

  /** Like {@link #checkValue(String)}, for the remaining bytes of a buffer. */
  static void checkValue(ByteBuffer text) {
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
    while (index + Long.BYTES <= text.limit() && !hasSpecialChar(text.getLong(index))) {
      index += Long.BYTES;
    }
    offset = index;
    for (int next = peekChar(); next >= ' ' && next != '"' && next != '\\'; next = peekChar()) {
      offset++;
    }
  }

  /** Returns whether one of eight bytes is a control character, a quotation mark or a backslash. */
  private static boolean hasSpecialChar(long bytes) {
    // Subtracting n sets the top bit of a byte below n. The mask drops the bytes that had it
    // before.
    long borrows =
        (bytes - ' ' * EACH_BYTE)
            | ((bytes ^ '"' * EACH_BYTE) - EACH_BYTE)
            | ((bytes ^ '\\' * EACH_BYTE) - EACH_BYTE);
    return (borrows & ~bytes & (EACH_BYTE << 7)) != 0;
  }

  private void skipLiteral(String literal) {
    int length = Math.min(literal.length(), text.limit() - offset);
    require(
        literal.contentEquals(StandardCharsets.ISO_8859_1.decode(text.slice(offset, length))),
        literal);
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
    return offset < text.limit() ? Byte.toUnsignedInt(text.get(offset)) : END;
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
    if (!condition) {
      throw createError(expectation);
    }
  }

  private IllegalArgumentException createError(String expectation) {
    int charCount = StandardCharsets.UTF_8.decode(text.duplicate().limit(offset)).length();
    return new IllegalArgumentException(
        "value is not valid JSON: expected " + expectation + " at offset " + charCount);
  }
}
