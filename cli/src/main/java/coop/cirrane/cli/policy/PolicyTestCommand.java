package coop.cirrane.cli.policy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.JsonLines;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.PolicyFile;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "test",
    description = "Check a policy file and show its vote on sample proposals. Calls no webhook.",
    footer =
        "%nExits with 1 if a rule fails on a sample or a vote differs from the sample's expected vote.")
final class PolicyTestCommand implements Callable<Integer> {
  @Parameters(paramLabel = "POLICY", description = "The policy file.")
  private Path policyFile;

  @Option(
      names = "--proposals",
      paramLabel = "FILE",
      description =
          "JSON Lines with type, key and value, and optionally expected and the other variables of a rule.")
  private @Nullable Path sampleFile;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    RuleSet rules = PolicyFile.load(policyFile);
    ArrayNode rows = Output.createArray();
    if (sampleFile != null) {
      for (Row<ObjectNode> row :
          JsonLines.readRows(sampleFile, output, sample -> evaluateSample(rules, sample))) {
        rows.addObject().put("line", row.lineNumber()).setAll(row.value());
      }
    }
    long failedCount = rows.valueStream().filter(row -> !row.path("ok").asBoolean()).count();
    output.printResult(
        Output.createObject()
            .put("rule_count", rules.countRules())
            .put("failed_count", failedCount)
            .set("samples", rows));
    return failedCount == 0 ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  private static ObjectNode evaluateSample(RuleSet rules, JsonNode json) {
    PolicySample sample = PolicySample.parse(json);
    Proposal proposal = sample.proposal();
    Verdict verdict = rules.evaluate(proposal, sample.proposalId(), sample);
    Optional<Action> expected =
        Optional.ofNullable(json.get("expected"))
            .map(node -> Action.parse("expected", node.asText(), Action.WEBHOOK));
    return Output.createObject()
        .put("type", proposal.changes().getFirst().type())
        .put("key", proposal.changes().getFirst().key())
        .put("vote", verdict.action().toString())
        .put("expected", expected.map(Action::toString).orElse(null))
        .put("ok", !verdict.isError() && expected.orElse(verdict.action()) == verdict.action())
        .put("reason", verdict.reason());
  }
}
