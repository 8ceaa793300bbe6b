package coop.cirrane.node.policy.rules;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldedCommentsTest {
  private static RuleSet parseRule(String scalar) {
    String policy =
        "version: 2\nrules:\n  - when: %s\n    vote: yes\n"
            .formatted(scalar.replace("\n", "\n      "));
    return PolicyFile.parse(Path.of("policy.yaml"), policy.getBytes(StandardCharsets.UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ">\nkey == 'a' // note\n&& value <= 500",
        ">-\nkey == 'a' //\n&& value <= 500",
        ">\r\nkey == 'a' // note\r\n&& value <= 500",
        "key == 'a' // note\n&& value <= 500",
        "\"key == 'a' // note\n&& value <= 500\"",
        "'key == \"a\" // note\n&& value <= 500'",
        ">\nkey == r'a\\' // it's\n&& value <= 500",
        ">\nkey == 'a\\'' // it's\n&& value <= 500",
        ">\nkey == '''a'b''' // it's\n&& value <= 500"
      })
  void refusesACommentThatExtendsOverLaterLines(String scalar) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> parseRule(scalar)).getMessage();
    assertTrue(message.contains("line 3: YAML joins the lines"), message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "|\nkey == 'a' // note\n&& value <= 500",
        ">\nkey == 'a'\n&& value <= 500 // note",
        ">\nkey == 'a' // note\n\n&& value <= 500",
        ">\nkey == 'https://a'\n&& value <= 500",
        ">\nkey == \"\"\"a\"//b\"\"\"\n&& value <= 500",
        "key == 'a' // note",
        "\"key == 'a' // a \\\"note\\\"\""
      })
  void acceptsACommentThatEndsWithItsLine(String scalar) {
    assertEquals(1, parseRule(scalar).countRules());
  }
}
