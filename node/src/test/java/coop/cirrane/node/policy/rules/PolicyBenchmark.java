package coop.cirrane.node.policy.rules;

import static coop.cirrane.crypto.Microbenchmark.printCost;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.io.IOException;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Runs only on request: {@code bin/test -pl node -am -Dtest=PolicyBenchmark}. */
class PolicyBenchmark {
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
