package coop.cirrane.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class OutputTest {
  @Test
  void escapesInvisibleCharactersInTextAndJson() {
    String name = new String(new int[] {'a', 0x202e, 0x200b, 0xa0, 0xe0041, 0xe9}, 0, 6);
    CommandResult result = CommandResult.runCommand("watch", "--count", name);
    String escaped = "a\\u202e\\u200b\\u00a0\\udb40\\udc41é";
    assertEquals(escaped, Output.escapeControlCharacters(name));
    assertTrue(result.stderr().contains(escaped), result.stderr());
    assertTrue(result.stdout().contains(escaped), result.stdout());
    result.assertBadInput(name);
  }
}
