package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.BallotRoutes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "release",
    description =
        "Let the current policy judge ballots that are held for the operator or the board, at every given node. It can cast them at once; `policy diff` shows how.",
    footer = "%nExits with 1 if no node held any of the given proposals.")
final class BallotsReleaseCommand implements Callable<Integer> {
  private record Release(String nodeId, int releasedCount) {}

  @Mixin private Output output;
  @Mixin private OperatorOptions operator;

  @Option(
      names = "--all",
      description = "Every open ballot that is held for the operator, and none of the board's.")
  private boolean releasesAll;

  @Parameters(arity = "0..*", paramLabel = "PROPOSAL_ID", description = "The proposals.")
  private List<String> proposalIds = List.of();

  @Override
  public Integer call() throws IOException {
    checkArgument(releasesAll == proposalIds.isEmpty(), "pass either --all or proposal IDs");
    ObjectNode body = Output.createObject();
    if (releasesAll) {
      body.put("all", true);
    }
    proposalIds.forEach(
        id ->
            body.withArrayProperty("proposal_ids").add(Digest.parseHex("PROPOSAL_ID", id).toHex()));
    OperatorOptions.Responses<Release> responses;
    try (ClientSession session = operator.openSession()) {
      responses =
          operator.postToAllNodes(
              session, BallotRoutes.RELEASE_PATH, body, BallotsReleaseCommand::parseRelease);
    }
    ObjectNode result = responses.createResult("what each node has released");
    result.set("nodes", Json.MAPPER.valueToTree(responses.listAnswers()));
    output.printResult(result);
    boolean hasReleased =
        responses.listAnswers().stream().anyMatch(answer -> answer.releasedCount() > 0);
    if (!hasReleased && responses.errors().isEmpty()) {
      output.printProgress(
          "cirrane: no such ballot is held at the given nodes; `ballots list` shows those of open proposals");
    }
    return responses.getExitCode(
        releasesAll || hasReleased ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT);
  }

  private static Release parseRelease(JsonNode answer) {
    checkArgument(
        answer.path("node_id").isTextual() && answer.path("released_count").isInt(),
        "node_id or released_count is missing");
    return new Release(answer.get("node_id").textValue(), answer.get("released_count").intValue());
  }
}
