package coop.cirrane.ledger.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import coop.cirrane.ledger.LedgerLimits;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonSyntaxTest {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private static boolean isAccepted(String text) {
    try {
      JsonSyntax.checkValue(text);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static boolean isAcceptedByJackson(String text) {
    try {
      return !MAPPER.readTree(text).isMissingNode();
    } catch (JsonProcessingException e) {
      return false;
    }
  }

  @Test
  void agreesWithJacksonOnMutatedDocuments() {
    List<String> documents =
        List.of(
            "{\"a\": [1, -0.5e+3, true], \"b\\u00e9\\n\": {}}",
            "[[],null,false,\"é\"]",
            "-10.01E2",
            "\"\"");
    String alphabet = "{}[]\",:\\-+.019eEtfnu/ \t\n\f";
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int round = 0; round < 50_000; round++) {
      StringBuilder text = new StringBuilder(documents.get(random.nextInt(documents.size())));
      for (int editCount = random.nextInt(3); editCount > 0; editCount--) {
        int offset = random.nextInt(text.length() + 1);
        int character = random.nextInt(alphabet.length());
        text.replace(
            offset,
            offset + random.nextInt(2),
            alphabet.substring(character, character + random.nextInt(2)));
      }
      boolean isAccepted = isAccepted(text.toString());
      assertEquals(isAcceptedByJackson(text.toString()), isAccepted, text.toString());
      acceptedCount += isAccepted ? 1 : 0;
    }
    assertTrue(acceptedCount > 10_000 && acceptedCount < 40_000, "acceptedCount " + acceptedCount);
  }

  @Test
  void limitsDepth() {
    int depth = LedgerLimits.MAX_JSON_DEPTH;
    assertTrue(isAccepted("[".repeat(depth) + "]".repeat(depth)));
    assertFalse(isAccepted("[".repeat(depth + 1) + "]".repeat(depth + 1)));
    assertFalse(isAccepted("{\"a\":".repeat(3_000)));
  }

  /** Strings are scanned eight bytes at a time. */
  @Test
  void refusesExactlyTheSpecialCharactersAtEveryOffsetOfAString() {
    for (char character = 0; character < 0x900; character++) {
      for (int offset = 0; offset < 18; offset++) {
        String text = "\"" + "z".repeat(offset) + character + "z".repeat(20) + "\"";
        assertEquals(
            character >= ' ' && character != '"' && character != '\\', isAccepted(text), text);
      }
    }
  }

  @Test
  void countsTheOffsetOfAnErrorInCharacters() {
    assertEquals(
        "value is not valid JSON: expected the end of the value at offset 4",
        assertThrows(
                IllegalArgumentException.class, () -> JsonSyntax.checkValue("\"\u00e9\u20ac\"x"))
            .getMessage());
  }
}
