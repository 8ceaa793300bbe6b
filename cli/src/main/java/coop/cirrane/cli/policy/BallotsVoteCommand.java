package coop.cirrane.cli.policy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.BallotRoutes;
import coop.cirrane.node.policy.ManualVoting.Result;
import coop.cirrane.node.policy.rules.Action;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "vote",
    description =
        "Cast one vote on proposals at every given node. A vote cannot be changed. After the outcome and until the deadline, it is recorded as late.",
    footer =
        "%nExits with 1 if a node refuses the vote, or no node accepts it. It is safe to repeat.")
final class BallotsVoteCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private OperatorOptions operator;

  @Parameters(index = "0", paramLabel = "VOTE", description = "yes, no or abstain.")
  private String vote;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PROPOSAL_ID",
      description = "The proposals.")
  private List<String> proposalIds;

  @Override
  public Integer call() throws IOException {
    ObjectNode body =
        Output.createObject().put("vote", Action.parse("VOTE", vote, Action.ABSTAIN).toString());
    Set<String> unacceptedIds = new LinkedHashSet<>();
    proposalIds.forEach(id -> unacceptedIds.add(Digest.parseHex("PROPOSAL_ID", id).toHex()));
    unacceptedIds.forEach(body.putArray("proposal_ids")::add);
    OperatorOptions.Responses responses = operator.callAllNodes(BallotRoutes.PATH, body);

    ObjectNode result = responses.createResult();
    ArrayNode rows = result.putArray("results");
    boolean isRefused = false;
    boolean isUnavailable = false;
    for (JsonNode answer : responses.answers()) {
      for (JsonNode item : answer.path("results")) {
        rows.addObject().put("node_id", answer.path("node_id").asText()).setAll((ObjectNode) item);
        String nodeResult = item.path("result").asText();
        if (nodeResult.equals(Json.toName(Result.ACCEPTED))
            || nodeResult.equals(Json.toName(Result.LATE))) {
          unacceptedIds.remove(item.path("proposal_id").asText());
        } else if (nodeResult.equals(Json.toName(Result.UNAVAILABLE))) {
          isUnavailable = true;
        } else {
          // The ballot of the member's first node can decide the proposal before the others vote.
          isRefused |= !nodeResult.equals(Json.toName(Result.DECIDED));
        }
      }
    }
    output.printResult(result);
    if (isUnavailable) {
      return responses.getExitCode(ExitCode.UNAVAILABLE);
    }
    return responses.getExitCode(
        isRefused || !unacceptedIds.isEmpty() ? ExitCode.NEGATIVE_RESULT : ExitCode.SUCCESS);
  }
}
