package coop.cirrane.node.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.ledger.table.KeyValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleSetTest {
  private static final Path PATH = Path.of("policy.yaml");
  static final Path EXAMPLE_PATH =
      Path.of(System.getProperty("cirrane.root"), "examples/policy.yaml");

  private static RuleSet parse(String text) {
    return PolicyFile.parse(PATH, text.getBytes(UTF_8));
  }

  /** Votes no if the condition holds, and otherwise yes. */
  private static RuleSet.Verdict evaluate(String condition, String value) {
    return parse("version: 1\nrules:\n- vote: no\n  when: |\n    " + condition + "\ndefault: yes")
        .evaluate(
            new PolicyInput(
                "tariff",
                "alice",
                "peak",
                value,
                () -> Optional.of(new KeyValue("{\"price\": 10}", 3, 7)),
                () -> List.of("node-2")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      proposal_type == "tariff" && proposer == "alice" && key.matches("^pe"); 1; NO
      value.price > 10 && value.price == 11; {"price": 11}; NO
      value.price > current_value.price * 1.5; {"price": 11}; YES
      current_version == 3 && "node-2" in offenders; 1; NO
      value == null; null; NO
      value.limit == null && !has(value.price); {"limit": null}; NO
      value.exists(hour, hour > 23); [1, 24]; NO
      type(value) == string; 5; YES
      """)
  void evaluatesConditions(String condition, String value, Action expected) {
    RuleSet.Verdict verdict = evaluate(condition, value);
    assertEquals(expected, verdict.action(), verdict.reason());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      value.price > 10; {"cost": 11}
      value.price > 10; {"price": "11"}
      value.price > 10; {"price": 11, "price": 1}
      value.price > 10; {"price": 1} 11
      value.price > 10; not JSON
      value.price > 10; ' '
      value; 5
      1 / (current_version - 3) > 0; 1
      """)
  void failedRuleDefersInsteadOfReachingTheDefault(String condition, String value) {
    RuleSet.Verdict verdict = evaluate(condition, value);
    assertEquals(Action.MANUAL, verdict.action());
    assertTrue(verdict.isError());
  }

  @Test
  void boundsIterationsAndNesting() {
    String list = "[" + "1,".repeat(4_000) + "1]";
    assertTrue(evaluate("value.all(a, value.all(b, value.all(c, a == c)))", list).isError());
    assertTrue(evaluate("value == 1", "[".repeat(900) + "]".repeat(900)).isError());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      ''; must be a mapping
      default: yes; version is required
      version: 2; version must be 1
      version: 1|defualt: yes; unknown field "defualt"
      version: 1|default: yes|default: no; line 3
      version: 1|default: true; default must be one of
      version: 1|default: yes|---|default: no; Trailing token
      version: 1|default: webhook; no webhook section
      version: 1|rules: none; rules must be a list
      version: 1|rules:|- vote: yes; rule 1: when is required
      version: 1|rules:|- {name: cap, when: vaule > 1, vote: no}; undeclared reference to 'vaule'
      version: 1|rules:|- {when: key, vote: no}; expected type 'bool'
      version: 1|rules:|- vote: yes|  when: ! (key in offenders); line 4: a value that starts with "!"
      version: 1|rules:|- vote: yes|  when: !has(value.a) true; line 4: a value that starts with "!"
      version: 1|webhook: {url: "http://policy.example"}; must use https
      version: 1|webhook: {url: "https://policy.example", timeout_ms: 0}; timeout_ms must be in
      """)
  void namesTheCauseOfAnInvalidFile(String lines, String expectedText) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> parse(lines.replace('|', '\n')))
            .getMessage();
    assertTrue(message.contains(expectedText), message);
  }

  @Test
  void corruptedFilesAreCompiledOrRefused() throws IOException {
    byte[] original = Files.readAllBytes(EXAMPLE_PATH);
    var random = new Random(1);
    int refusedCount = 0;
    for (int iteration = 0; iteration < 300; iteration++) {
      byte[] bytes = original.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(140);
      try {
        assertTrue(PolicyFile.parse(PATH, bytes).countRules() <= 4);
      } catch (IllegalArgumentException e) {
        assertTrue(e.getMessage().startsWith("policy policy.yaml"), e.getMessage());
        refusedCount++;
      }
    }
    assertTrue(refusedCount > 100);
  }
}
