package coop.cirrane.node.policy.rules;

import static coop.cirrane.crypto.Microbenchmark.printCost;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs only on request: {@code bin/test -pl node -am -Dtest=PolicyBenchmark}. */
class PolicyBenchmark {
  /** Calibrates {@link RuleBudget}: each line's time, divided by its steps, is that of a step. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "value.exists(row, row.price > 500); 1",
        "value.exists(row, row.price > 500); {\"price\":1}",
        "value.exists(row, row > 500); 0.123456789",
        "value.exists(row, value[0] > 500); 1",
        "value.all(row, !(-row in value)); 1",
        "value.map(row, row * 2.0).size() == 0; 1",
        "value.exists(row, row.matches('^(north|south)/[a-z]+/.*x$')); \"north/feeder/1\""
      })
  void measureSteps(String condition, String row, @TempDir Path directory) throws IOException {
    String text = "version: 2\nrules: [{when: \"%s\", vote: no}]".formatted(condition);
    RuleSet rules = PolicyFile.load(Files.writeString(directory.resolve("policy.yaml"), text));
    String value = Collections.nCopies(800, row).toString();
    Proposal proposal =
        FixedView.createProposal(OptionalLong.empty(), new KeyChange("tariff", "k", value));
    var ledger = new FixedView(Optional.empty());
    var budget = new RuleBudget();
    var _ = rules.evaluate(proposal, Digest.ZERO, ledger, budget);
    printCost(
        "%s on %s, %d steps".formatted(condition, row, budget.getStepCount()),
        50,
        () -> rules.evaluate(proposal, Digest.ZERO, ledger).action() != Action.YES);
  }

  @Test
  void measureExamplePolicy() throws IOException {
    RuleSet rules = PolicyFile.load(RuleSetTest.EXAMPLE_PATH);
    String value = "{\"price\": 101, \"note\": \"" + "x".repeat(160) + "\"}";
    var ledger = FixedView.create(value, 1, OptionalLong.empty());
    Proposal dispatch =
        FixedView.createProposal(
            OptionalLong.empty(), new KeyChange("dispatch_rule", "south/a", value));
    Proposal tariff =
        FixedView.createProposal(
            OptionalLong.empty(), new KeyChange("tariff_parameter", "peak", value, 3));
    printCost(
        "5 rules, type and key only",
        100_000,
        () -> rules.evaluate(dispatch, Digest.ZERO, ledger).action() == Action.ABSTAIN);
    printCost(
        "4 rules, value and current value",
        100_000,
        () -> rules.evaluate(tariff, Digest.ZERO, ledger).action() == Action.YES);
  }
}
