package coop.cirrane.node.policy.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RuleSetTest {
  private static final FixedView LEDGER =
      FixedView.create("{\"price\": 10}", 1, OptionalLong.empty());
  private static final Path PATH = Path.of("policy.yaml");
  static final Path EXAMPLE_PATH =
      Path.of(System.getProperty("cirrane.root"), "examples/policy.yaml");

  private static RuleSet parse(String text) {
    return PolicyFile.parse(PATH, text.getBytes(UTF_8));
  }

  /** Votes no if the condition holds, and otherwise yes. */
  private static Verdict evaluate(String condition, String value) {
    return LEDGER.evaluate(createRules(condition), new KeyChange("tariff", "peak", value, 3));
  }

  private static RuleSet createRules(String condition) {
    return parse("version: 1\nrules:\n- vote: no\n  when: |\n    " + condition + "\ndefault: yes");
  }

  private static KeyChange createPrice(String price, long expectedVersion) {
    return new KeyChange("tariff_parameter", "peak", "{\"price\": " + price + "}", expectedVersion);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      value == 0; -0.0; NO
      value == 0; -0; NO
      value == 0; -0e7; NO
      value < 0; -0.0; YES
      value in [0, 5]; -0.0; NO
      value.exists(price, price == 0); [1, -0.0]; NO
      string(value) == string(0.0); -0.0; NO
      value == 0.1; 1.000e-1; NO
      -value == 0; 0; NO
      value * -1.0 >= 0; 0; NO
      value.a / value.b < 0; {"a": 0, "b": -5}; YES
      value.a / value.b >= 1; {"a": 0, "b": 0}; MANUAL
      value.a - value.b + value.b == 7; {"a": 7, "b": 2}; NO
      double(value) < 0; "-0"; YES
      double(value) < 0; "NaN"; MANUAL
      double(value) == 5.0 && -current_version * 2 + 1 == -5 && key + "s" == "peaks"; 5; NO
      value == 0; 9007199254740993; YES
      value > 500; 123456789012345678901234567890; NO
      value > 500; 1e400; NO
      value > 500; 500.00000000000000001; MANUAL
      value < 0; -1e-400; MANUAL
      value == 9007199254740992; 9007199254740993; MANUAL
      value >= 9007199254740993; 9007199254740992; MANUAL
      value == 0.1; 0.1000000000000000055511151231257827; MANUAL
      value.a > value.b; {"a": 1.00000000000000002, "b": 1.00000000000000001}; MANUAL
      value.a > 5; {"a": 1, "b": [1e30, 2e30, 3e30, 4e30]}; YES
      value.exists(price, price < 0); [1e30, 2e30, 3e30]; YES
      value.exists(price, price < 0); [1e30, 2e30, 3e30, 4e30]; MANUAL
      value > 0; 1e99999999999; MANUAL
      value > 1.13 * 1.1; 1.243; YES
      value >= 1.10 * 1.1; 1.21; NO
      value.a + value.b + value.c != 1.0; {"a": 0.7, "b": 0.2, "c": 0.1}; YES
      value / 3.0 * 3.0 == value; 0.1; NO
      value / 3.0 + value / 7.0 == value * 10.0 / 21.0; 1; NO
      value.all(each, each / 7.0 < 1.0); [1, 2, 3, 4, 5, 6]; NO
      value >= 1.0 / 3.0; 0.3333333333333333; YES
      1.0 / 3.0 <= value; 0.3333333333333333; MANUAL
      value / 3.0 > 0.3333333333333333; 1; NO
      value + 1e-20 > 1; 1; NO
      value - 1e-20 < 1 && int(value - 1e-20) == 0; 1; NO
      value + 2e-20 > value + 1e-20; 1; MANUAL
      value + 1e-20 < value + 2e-20; 1; NO
      value + 1e-20 - 1e-20 == value; 0.5; NO
      value * 1e-200 > 0; 1e-200; NO
      value.a + value.b > 500; {"a": 8.9, "b": 6.1000000000000005}; YES
      value.a + value.b > 500; {"a": 0, "b": 5.1500000000000004}; YES
      value.a * value.b > 500; {"a": 3.3333333333333335, "b": 3}; YES
      value.a * value.b > 500; {"a": 93, "b": 72.33333333333333}; NO
      value.a * value.b > 500; {"a": 4.3700000000000001, "b": 100}; YES
      value.a * value.b > 500; {"a": 20000000000, "b": 800000000}; NO
      value * 2.0 > 500; 1000000000000000001; NO
      value * 4.0 < 18014398509481985; 4503599627370496; MANUAL
      value.a + value.b == 1; {"a": 0.12345678901234567890123, "b": 0.87654321098765432109877}; NO
      double(value) > 500; "500.00000000000000001"; NO
      value * 2.0 > 0; 1e999999999; MANUAL
      value / 0.0 > 500; 1; NO
      """)
  void voteDependsOnlyOnTheExactNumber(String condition, String value, Action expected) {
    Verdict verdict = evaluate(condition, value);
    assertEquals(expected, verdict.action(), verdict.reason());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      value.price > current_value.price * 2.0; 3; YES
      value.price > current_value.price * 2.0; -1; MANUAL
      value.price > current_value.price * 2.0; 2; MANUAL
      value.price > current_value.price * 2.0; 4; MANUAL
      value.price > current_value.price; -1; NO
      current_version == 0; -1; MANUAL
      now_ms - current_changed_ms < 5; -1; MANUAL
      current_effective_ms != null; -1; MANUAL
      key == "other" && current_version == 0; -1; YES
      """)
  void yesThatReadTheKeyNeedsItsVersion(String condition, long expectedVersion, Action expected) {
    Verdict verdict = LEDGER.evaluate(createRules(condition), createPrice("11", expectedVersion));
    assertEquals(expected, verdict.action(), verdict.reason());
    assertEquals(expected == Action.MANUAL, verdict.reason().contains("expected_version"));
  }

  @Test
  void exampleCapsTheStepAndTheChangePerMonth() throws IOException {
    RuleSet rules = PolicyFile.load(EXAMPLE_PATH);
    long monthAgoMs = FixedView.NOW_MS - Duration.ofDays(30).toMillis();
    String price = "{\"price\": 100}";
    FixedView old = FixedView.create(price, monthAgoMs, OptionalLong.empty());
    assertEquals(Action.YES, old.evaluate(rules, createPrice("105", 3)).action());
    assertEquals(Action.MANUAL, old.evaluate(rules, createPrice("105.1", 3)).action());
    assertEquals(Action.MANUAL, old.evaluate(rules, createPrice("95", -1)).action());
    for (FixedView ledger :
        List.of(
            FixedView.create(price, monthAgoMs + 1, OptionalLong.empty()),
            FixedView.create(price, monthAgoMs, OptionalLong.of(monthAgoMs + 1)),
            FixedView.create(price, 0, OptionalLong.empty()))) {
      assertEquals(Action.MANUAL, ledger.evaluate(rules, createPrice("104", 3)).action());
    }
    Proposal scheduled = FixedView.createProposal(OptionalLong.of(1), createPrice("104", 3));
    assertEquals(Action.MANUAL, rules.evaluate(scheduled, Digest.ZERO, old).action());
  }

  @ParameterizedTest
  @CsvSource({
    "yes, yes, YES",
    "yes, abstain, ABSTAIN",
    "abstain, manual, MANUAL",
    "no, manual, NO",
    "yes, no, NO"
  })
  void severalChangesPassOnlyIfEachWould(String firstKey, String secondKey, Action expected) {
    RuleSet rules =
        parse(
            Stream.of("yes", "no", "abstain")
                .map(vote -> "- {when: 'key == \"%s\"', vote: %s}".formatted(vote, vote))
                .collect(Collectors.joining("\n", "version: 1\nrules:\n", "")));
    var first = new KeyChange("dispatch_rule", firstKey, "1");
    var second = new KeyChange("tariff_parameter", secondKey, "1");
    assertEquals(expected, LEDGER.evaluate(rules, first, second).action());
    assertEquals(expected, LEDGER.evaluate(rules, second, first).action());
  }

  @ParameterizedTest
  @CsvSource({"1, MANUAL", "2, YES"})
  void policyThatPredatesAFormLeavesItToTheOperator(int version, Action expected) {
    RuleSet rules =
        parse("version: " + version + "\nrules: [{when: current_version > 0, vote: yes}]");
    KeyChange change = createPrice("1", 3);
    Proposal scheduled = FixedView.createProposal(OptionalLong.of(1), change);
    assertEquals(expected, rules.evaluate(scheduled, Digest.ZERO, LEDGER).action());
    assertEquals(
        expected,
        LEDGER
            .evaluate(rules, change, new KeyChange(ProposalType.CHARTER_CHANGE, "a", "1", 3))
            .action());
    FixedView notInForce = FixedView.create("1", 1, OptionalLong.of(FixedView.NOW_MS + 1));
    assertEquals(expected, notInForce.evaluate(rules, change).action());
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
      type(value) == map && has(value.price) && value.price > 500; 0.15; YES
      type(value) == map && has(value.price) && value.price > 500; {"price": 501}; NO
      value.exists(hour, hour > 23); [1, 24]; NO
      type(value) == string; 5; YES
      expected_version == 3 && effective_ms == null && deadline_ms - now_ms == 1000; 1; NO
      current_changed_ms == 1 && change_count == 1 && rationale == "" && id_hash == 0; 1; NO
      value == {"a": [1, 2]} && "a" in value && size(value) == 1; {"a": [1.0, 2]}; NO
      """)
  void evaluatesConditions(String condition, String value, Action expected) {
    Verdict verdict = evaluate(condition, value);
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
    Verdict verdict = evaluate(condition, value);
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
      version: 3; version must be 1 or 2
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
      version: 1|rules:|- {when: 'false', vote: &yes no}|default: *yes; line 4: the alias *yes
      version: 1|rules:|- {when: &true 'false', vote: no}|- {when: *true, vote: yes}; line 4: the alias *true
      version: 1|rules:|- &cap {when: 'false', vote: no}|- <<: *cap; line 4: the alias *cap
      version: 1|<<: {default: yes}; unknown field "<<"
      version: 1|default: !!str yes; line 2: a value that starts with "!"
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
        assertTrue(PolicyFile.parse(PATH, bytes).countRules() <= 5);
      } catch (IllegalArgumentException e) {
        assertTrue(e.getMessage().startsWith("policy policy.yaml"), e.getMessage());
        refusedCount++;
      }
    }
    assertTrue(refusedCount > 100);
  }

  @ParameterizedTest
  @CsvSource({
    "current_value > 0, MANUAL",
    "current_value > 0 && current_effective_ms > now_ms, YES"
  })
  void yesOnAScheduledValueMustReadItsEffectiveTime(String condition, Action expected) {
    RuleSet rules = parse("version: 2\nrules: [{when: '" + condition + "', vote: yes}]");
    FixedView scheduled = FixedView.create("200", 1, OptionalLong.of(FixedView.NOW_MS + 1));
    assertEquals(expected, scheduled.evaluate(rules, createPrice("205", 3)).action());
  }

  /** The operands are a few doubles apart, and some have more digits than a double. */
  @Test
  void noComparisonOfCloseNumbersContradictsDecimalArithmetic() {
    Random random = new Random(1);
    int judgedCount = 0;
    for (String condition :
        List.of(
            "value.a + value.b > value.c",
            "value.c < value.a + value.b",
            "value.a + value.b > value.c + value.d")) {
      RuleSet rules = createRules(condition);
      for (int count = 0; count < 3_000; count++) {
        BigDecimal base = BigDecimal.valueOf(random.nextInt(1, 9), random.nextInt(2));
        BigDecimal a = base.add(BigDecimal.valueOf(random.nextInt(-3, 4), random.nextInt(15, 18)));
        BigDecimal b = BigDecimal.valueOf(random.nextInt(-30, 31), 17);
        BigDecimal c = base.add(BigDecimal.valueOf(random.nextInt(-3, 4), random.nextInt(15, 18)));
        BigDecimal d =
            BigDecimal.valueOf(condition.endsWith("d") ? random.nextInt(-30, 31) : 0, 17);
        String value = "{\"a\": %s, \"b\": %s, \"c\": %s, \"d\": %s}".formatted(a, b, c, d);
        Action action = LEDGER.evaluate(rules, new KeyChange("tariff", "peak", value, 3)).action();
        if (action != Action.MANUAL) {
          judgedCount++;
          assertEquals(
              a.add(b).compareTo(c.add(d)) > 0 ? Action.NO : Action.YES, action, condition + value);
        }
      }
    }
    assertTrue(judgedCount > 1_000, "judgedCount=" + judgedCount);
  }

  @Test
  void aFailedOperatorNamesItsCause() {
    String reason = evaluate("value * 2.0 > 0", "1e999999999").reason();
    assertTrue(reason.contains("needs more than 1000 digits"), reason);
  }

  @Test
  void aPercentageLimitGivesTheVoteOfDecimalArithmetic() {
    Random random = new Random(1);
    RuleSet rules = createRules("(value.next - value.last) / value.last > value.limit / 100.0");
    for (int count = 0; count < 3_000; count++) {
      BigDecimal last = BigDecimal.valueOf(random.nextInt(1, 100_000), random.nextInt(5));
      int limit = random.nextInt(1, 50);
      int excess = random.nextInt(-1, 2);
      BigDecimal next =
          last.multiply(BigDecimal.valueOf(100 + limit, 2)).add(BigDecimal.valueOf(excess, 7));
      String value = "{\"last\": %s, \"next\": %s, \"limit\": %d}".formatted(last, next, limit);
      assertEquals(
          excess > 0 ? Action.NO : Action.YES,
          LEDGER.evaluate(rules, new KeyChange("tariff", "peak", value, 3)).action(),
          value);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      "node_ban,weight_change".contains(proposal_type);
      "node-ban, weight_change".contains(proposal_type); node-ban
      "node_ban/north".startsWith(proposal_type);
      "north/node_ban".startsWith(proposal_type); north/node_ban
      "north/node_ban".endsWith(proposal_type);
      proposal_type.contains("_ban");
      proposal_type in {"node_bann": 1, "weight_change": 2}; node_bann
      {"node_bann": true}[proposal_type]; node_bann
      ["node_bann", "weight_change"].exists(each, each == proposal_type); node_bann
      ["node_", "wieght_"].exists(each, proposal_type.startsWith(each)); wieght_
      ["a", "b"].exists(each, key == each && proposal_type == "node_ban");
      """)
  void onlyAMisspelledTypeIsUnknown(String condition, @Nullable String expected) {
    assertEquals(
        Stream.ofNullable(expected).toList(),
        createRules(condition)
            .bindTypes(List.of("node_ban", "weight_change"))
            .listUnknownTypes()
            .stream()
            .map(RuleSet.UnknownType::type)
            .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(proposal_type == 'bylwa') == false", "proposal_type == 'bylwa' ? false : true"})
  void aMisspelledTypeCannotMakeARuleVoteYes(String condition) {
    RuleSet rules =
        parse("version: 2\nrules: [{vote: yes, when: \"" + condition + "\"}]")
            .bindTypes(List.of("bylaw"));
    assertEquals(Action.MANUAL, LEDGER.evaluate(rules, new KeyChange("bylaw", "a", "1")).action());
  }
}
