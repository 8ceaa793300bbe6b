package coop.cirrane.node.policy;

import static coop.cirrane.crypto.Microbenchmark.printCost;

import coop.cirrane.ledger.table.KeyValue;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Runs only on request: {@code bin/test -pl node -am -Dtest=PolicyBenchmark}. */
class PolicyBenchmark {
  @Test
  void measureExamplePolicy() throws IOException {
    RuleSet rules = PolicyFile.load(RuleSetTest.EXAMPLE_PATH);
    String value = "{\"price\": 101, \"note\": \"" + "x".repeat(160) + "\"}";
    var current = Optional.of(new KeyValue(value, 1, 0));
    var dispatch =
        new PolicyInput("dispatch_rule", "alice", "south/a", value, () -> current, List::of);
    var tariff =
        new PolicyInput("tariff_parameter", "alice", "peak", value, () -> current, List::of);
    printCost(
        "4 rules, type and key only",
        100_000,
        () -> rules.evaluate(dispatch).action() == Action.ABSTAIN);
    printCost(
        "3 rules, value and current value",
        100_000,
        () -> rules.evaluate(tariff).action() == Action.YES);
  }
}
