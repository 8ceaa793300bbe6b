package coop.cirrane.cli.policy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.api.PolicyDiff;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.PolicyDiffRoute;
import coop.cirrane.node.policy.rules.PolicyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "diff",
    description =
        "Show how a new policy file would vote on the open and the recent proposals, beside the policy in force at one node. Changes nothing and calls no webhook.",
    footer = "%nExits with 1 if a rule names a type that the ledger lacks.")
final class PolicyDiffCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private OperatorOptions operator;

  @Parameters(paramLabel = "POLICY", description = "The new policy file.")
  private Path policyFile;

  @Option(
      names = "--recent",
      defaultValue = "1000",
      paramLabel = "N",
      description = "Include the decisions among the last N entries (default: ${DEFAULT-VALUE}).")
  private int recentCount;

  @Override
  public Integer call() throws IOException {
    var _ = PolicyFile.load(policyFile);
    String policy = Files.readString(policyFile);
    List<PolicyDiff.Group> groups = new ArrayList<>();
    List<PolicyDiff.Change> changes = new ArrayList<>();
    PolicyDiff page;
    try (ClientSession session = operator.openSession()) {
      var request = new PolicyDiff.Request(policy, 0, recentCount);
      while (true) {
        page =
            Json.parse(
                Json.toBytes(operator.callOnlyNode(session, PolicyDiffRoute.PATH, request)),
                PolicyDiff.class);
        groups.addAll(page.groups());
        changes.addAll(page.changes());
        // The changes that a reload would apply come first.
        changes.sort(Comparator.comparing(PolicyDiff.Change::ballot));
        changes
            .subList(Math.min(changes.size(), PolicyDiff.MAX_CHANGE_COUNT), changes.size())
            .clear();
        if (page.nextFrom() == null) {
          break;
        }
        request = new PolicyDiff.Request(policy, page.nextFrom(), 0);
      }
    }
    groups.sort(
        Comparator.comparing(PolicyDiff.Group::ballot).thenComparing(PolicyDiff.Group::type));
    ObjectNode result =
        Json.MAPPER.valueToTree(
            new PolicyDiff(
                page.policyHash(),
                page.newPolicyHash(),
                page.unknownTypes(),
                PolicyDiff.mergeGroups(groups),
                changes,
                null));
    result.remove("next_from");
    result.put(
        "changed_count",
        groups.stream()
            .filter(group -> !group.vote().equals(group.newVote()))
            .mapToLong(PolicyDiff.Group::count)
            .sum());
    output.printResult(result);
    return page.unknownTypes().isEmpty() ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }
}
