package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.JsonLines;
import coop.cirrane.cli.table.Row;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.policy.Action;
import coop.cirrane.node.policy.PolicyFile;
import coop.cirrane.node.policy.PolicyInput;
import coop.cirrane.node.policy.PolicyJson;
import coop.cirrane.node.policy.RuleSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
  private static final List<String> SAMPLE_FIELDS =
      List.of(
          "type",
          "proposer",
          "key",
          "value",
          "current_value",
          "current_version",
          "offenders",
          "expected");

  @Parameters(paramLabel = "POLICY", description = "The policy file.")
  private Path policyFile;

  @Option(
      names = "--proposals",
      paramLabel = "FILE",
      description =
          "JSON Lines with type, key and value, and optionally proposer, current_value, current_version, offenders and expected.")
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

  private static ObjectNode evaluateSample(RuleSet rules, JsonNode sample) {
    PolicyInput input = parseSample(sample);
    RuleSet.Verdict verdict = rules.evaluate(input);
    Optional<Action> expected =
        Optional.ofNullable(sample.get("expected"))
            .map(node -> Action.parse("expected", node.asText(), Action.WEBHOOK));
    return Output.createObject()
        .put("type", input.type())
        .put("key", input.key())
        .put("vote", verdict.action().toString())
        .put("expected", expected.map(Action::toString).orElse(null))
        .put("ok", !verdict.isError() && expected.orElse(verdict.action()) == verdict.action())
        .put("reason", verdict.reason());
  }

  private static PolicyInput parseSample(JsonNode sample) {
    PolicyJson.checkFields("a sample", sample, SAMPLE_FIELDS);
    checkArgument(sample.has("value"), "value is required");
    JsonNode version = sample.path("current_version");
    checkArgument(
        version.isMissingNode()
            || (version.isIntegralNumber()
                && (version.asLong() > 0) == sample.has("current_value")),
        "current_version must be a positive integer with current_value and 0 without it, got %s",
        version);
    JsonNode offenders = sample.path("offenders");
    checkArgument(
        offenders.isMissingNode() || offenders.isArray(),
        "offenders must be a list of node IDs, got %s",
        offenders);
    return new PolicyInput(
        PolicyJson.getText(sample, "type"),
        sample.path("proposer").asText(),
        PolicyJson.getText(sample, "key"),
        sample.path("value").toString(),
        () ->
            Optional.ofNullable(sample.get("current_value"))
                .map(value -> new KeyValue(value.toString(), version.asLong(1), 0)),
        () -> offenders.valueStream().map(JsonNode::asText).toList());
  }
}
