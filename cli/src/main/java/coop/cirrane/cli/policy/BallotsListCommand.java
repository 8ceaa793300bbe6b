package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.node.policy.BallotRoutes;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "List the proposals that await a ballot of any of the given nodes.")
final class BallotsListCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private OperatorOptions operator;

  @Option(
      names = "--offset",
      paramLabel = "N",
      description = "Skip the oldest N proposals of each node.")
  private int offset;

  @Option(
      names = "--limit",
      defaultValue = "100",
      paramLabel = "N",
      description = "Proposals per node (default: ${DEFAULT-VALUE}).")
  private int limit;

  @Override
  public Integer call() throws IOException {
    checkArgument(offset >= 0, "--offset must be >= 0, got %s", offset);
    checkArgument(
        limit >= 1 && limit <= ApiLimits.MAX_PAGE_SIZE,
        "--limit must be in 1..%s, got %s",
        ApiLimits.MAX_PAGE_SIZE,
        limit);
    OperatorOptions.Responses responses =
        operator.callAllNodes(BallotRoutes.PATH + "?offset=" + offset + "&limit=" + limit, null);
    ObjectNode result = responses.createResult();
    ArrayNode nodes = result.putArray("nodes");
    Map<String, ObjectNode> ballotsById = new LinkedHashMap<>();
    for (JsonNode answer : responses.answers()) {
      for (JsonNode ballot : answer.path("ballots")) {
        ballotsById
            .computeIfAbsent(ballot.path("proposal_id").asText(), _ -> ballot.deepCopy())
            .withArrayProperty("node_ids")
            .add(answer.path("node_id"));
      }
      nodes.add(((ObjectNode) answer).without("ballots"));
    }
    if (output.isJson()) {
      result.putArray("ballots").addAll(ballotsById.values());
    } else {
      // A table would be too wide, and a shortened value could hide what is being voted on.
      ballotsById.forEach(
          (id, ballot) -> {
            ballot.put(
                "deadline", Instant.ofEpochMilli(ballot.path("deadline_ms").asLong()).toString());
            ballot.remove("deadline_ms");
            ballot.remove("proposal_id");
            result.set(id, ballot);
          });
    }
    output.printResult(result);
    return responses.getExitCode(ExitCode.SUCCESS);
  }
}
