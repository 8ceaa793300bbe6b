package coop.cirrane.cli.policy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Comparators;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.Output;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.policy.BallotRoutes;
import coop.cirrane.node.policy.rules.Action;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "vote",
    description =
        "Cast one vote on proposals at every given node, and wait until the ledger holds it. A vote cannot be changed. After the outcome and until the deadline, it is recorded as late.",
    footer =
        "%nExits with 0 only if every given node reports that the ledger holds this choice of it. It is safe to repeat.")
final class BallotsVoteCommand implements Callable<Integer> {
  private static final Duration INITIAL_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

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
  public Integer call() throws IOException, InterruptedException {
    String choice = Action.parse("VOTE", vote, Action.ABSTAIN).toString();
    List<String> ids =
        proposalIds.stream()
            .map(id -> Digest.parseHex("PROPOSAL_ID", id).toHex())
            .distinct()
            .toList();
    VoteResults results = new VoteResults(choice);
    OperatorOptions.Responses<?> responses;
    try (ClientSession session = operator.openSession()) {
      responses = sendVotes(session, choice, ids, results);
      // A repeat reads the recorded choice, and stores the vote again if the node has lost it.
      for (Duration interval = INITIAL_POLL_INTERVAL;
          responses.errors().isEmpty()
              && !results.listPendingIds().isEmpty()
              && session.getRemainingTime().compareTo(interval.multipliedBy(2)) > 0;
          interval = Comparators.min(interval.multipliedBy(2), MAX_POLL_INTERVAL)) {
        Thread.sleep(interval);
        responses = sendVotes(session, choice, results.listPendingIds(), results);
      }
    }
    ObjectNode report =
        responses.createResult(
            "each node's result and recorded choice; `tally` verifies the ballots");
    report.putArray("results").addAll(results.listRows());
    results.listProblems().forEach(problem -> output.printProgress("cirrane: " + problem));
    output.printResult(report);
    return responses.getExitCode(results.getExitCode());
  }

  private OperatorOptions.Responses<?> sendVotes(
      ClientSession session, String choice, List<String> ids, VoteResults results) {
    ObjectNode body = Output.createObject().put("vote", choice);
    ids.forEach(body.putArray("proposal_ids")::add);
    OperatorOptions.Responses<JsonNode> responses =
        operator.postToAllNodes(
            session, BallotRoutes.PATH, body, answer -> VoteResults.checkAnswer(answer, ids));
    responses.answersByNode().forEach(results::addAnswer);
    return responses;
  }
}
