package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.JsonLines;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.PolicyFile;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
        "%nExits with 1 if a rule names a type that the ledger lacks, a rule fails on a sample, or a vote differs from the sample's expected vote.")
final class PolicyTestCommand implements Callable<Integer> {
  @Parameters(paramLabel = "POLICY", description = "The policy file.")
  private Path policyFile;

  @Option(
      names = "--proposals",
      paramLabel = "FILE",
      description =
          "JSON Lines with type, key and value, and optionally expected and the other variables of a rule.")
  private @Nullable Path sampleFile;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description = "Check the types that the rules name against this ledger's.")
  private @Nullable Path genesisFile;

  @Option(
      names = "--added-type",
      split = ",",
      paramLabel = "TYPE",
      description = "A type that a charter change has added since the genesis.")
  private List<String> addedTypes = List.of();

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    RuleSet rules = loadRules();
    ArrayNode rows = Output.createArray();
    if (sampleFile != null) {
      for (Row<ObjectNode> row :
          JsonLines.readRows(sampleFile, output, sample -> evaluateSample(rules, sample))) {
        rows.addObject().put("line", row.lineNumber()).setAll(row.value());
      }
    }
    long failedCount = rows.valueStream().filter(row -> !row.path("ok").asBoolean()).count();
    ObjectNode result =
        Output.createObject()
            .put("policy_hash", rules.findHash().orElseThrow().toHex())
            .put("rule_count", rules.countRules())
            .put("failed_count", failedCount);
    if (genesisFile != null) {
      result.set("unknown_types", Json.MAPPER.valueToTree(rules.listUnknownTypes()));
    }
    output.printResult(result.set("samples", rows));
    return failedCount == 0 && rules.listUnknownTypes().isEmpty()
        ? ExitCode.SUCCESS
        : ExitCode.NEGATIVE_RESULT;
  }

  private RuleSet loadRules() throws IOException {
    RuleSet rules = PolicyFile.load(policyFile);
    if (genesisFile == null) {
      checkArgument(addedTypes.isEmpty(), "--added-type requires --genesis");
      output.printProgress("The rules' types are not checked without --genesis");
      return rules;
    }
    List<String> types = new ArrayList<>(addedTypes);
    Epoch.createFirst(Json.readFile(genesisFile, Genesis.class))
        .types()
        .forEach(type -> types.add(type.name()));
    RuleSet bound = rules.bindTypes(types);
    for (RuleSet.UnknownType unknown : bound.listUnknownTypes()) {
      output.printProgress(
          "cirrane: rule %s names the type \"%s\", which is not among %s; correct it, list it in expected_types, or pass --added-type"
              .formatted(unknown.rule(), unknown.type(), types));
    }
    return bound;
  }

  private static ObjectNode evaluateSample(RuleSet rules, JsonNode json) {
    PolicySample sample = PolicySample.parse(json);
    Proposal proposal = sample.proposal();
    Verdict verdict = rules.evaluate(proposal, sample.proposalId(), sample);
    Optional<Action> expected =
        Optional.ofNullable(json.get("expected"))
            .map(node -> Action.parse("expected", node.asText(), Action.BOARD));
    return Output.createObject()
        .put("type", proposal.changes().getFirst().type())
        .put("key", proposal.changes().getFirst().key())
        .put("vote", verdict.action().toString())
        .put("expected", expected.map(Action::toString).orElse(null))
        .put("ok", !verdict.isError() && expected.orElse(verdict.action()) == verdict.action())
        .put("reason", verdict.reason());
  }
}
