package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.PolicyDiff;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.PolicyDiffRoute;
import coop.cirrane.node.policy.rules.PolicyFile;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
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
    URI nodeUrl = operator.getOnlyNode();
    PolicyDiff page;
    try (ClientSession session = operator.openSession()) {
      var request = new PolicyDiff.Request(policy, 0, recentCount);
      while (true) {
        page = fetchPage(session, request);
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
    output.printResult(
        Provenances.addUnproved(
            result, "the policy in force, the proposals and the votes on them", List.of(nodeUrl)));
    return page.unknownTypes().isEmpty() ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  private PolicyDiff fetchPage(ClientSession session, PolicyDiff.Request request) {
    OperatorOptions.Responses<PolicyDiff> responses =
        operator.postToAllNodes(
            session, PolicyDiffRoute.PATH, request, answer -> parsePage(answer, request));
    if (!responses.errors().isEmpty()) {
      throw new ApiException(responses.errors().values().iterator().next());
    }
    return responses.listAnswers().iterator().next();
  }

  private static PolicyDiff parsePage(JsonNode answer, PolicyDiff.Request request) {
    PolicyDiff page = Json.parse(Json.toBytes(answer), PolicyDiff.class);
    checkArgument(
        Digest.hash(request.policy().getBytes(StandardCharsets.UTF_8)).equals(page.newPolicyHash()),
        "new_policy_hash is not that of the given file");
    checkArgument(
        page.unknownTypes() != null
            && page.groups() != null
            && page.changes() != null
            && page.groups().stream()
                .allMatch(
                    group ->
                        group != null
                            && group.ballot() != null
                            && group.type() != null
                            && group.vote() != null)
            && page.changes().stream()
                .allMatch(change -> change != null && change.ballot() != null),
        "unknown_types, groups or changes is incomplete");
    checkArgument(
        page.nextFrom() == null || page.nextFrom() > request.from(), "next_from does not advance");
    return page;
  }
}
