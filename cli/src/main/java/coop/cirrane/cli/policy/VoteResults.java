package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.ManualVoting.Result;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of one manual choice per node and proposal, across repeated requests. */
final class VoteResults {
  /** {@code recordedChoice} is null while no final block holds a ballot of the node. */
  private record NodeVote(
      String nodeId, String proposalId, String result, @Nullable String recordedChoice) {
    boolean hasResult(Result expected) {
      return result.equals(Json.toName(expected));
    }

    boolean isStored() {
      return hasResult(Result.ACCEPTED) || hasResult(Result.LATE);
    }

    boolean isPending() {
      return isStored() && recordedChoice == null;
    }
  }

  private final String choice;
  private final Map<String, NodeVote> votesByKey = new LinkedHashMap<>();

  VoteResults(String choice) {
    this.choice = choice;
  }

  /** Throws {@link IllegalArgumentException} unless {@code answer} covers {@code proposalIds}. */
  static JsonNode checkAnswer(JsonNode answer, List<String> proposalIds) {
    checkArgument(
        answer
            .path("results")
            .valueStream()
            .map(item -> item.path("proposal_id").asText())
            .toList()
            .equals(proposalIds),
        "the results are not those of the given proposals");
    checkArgument(
        answer.path("results").valueStream().allMatch(item -> item.has("recorded_choice")),
        "the node's release does not report recorded_choice; check the vote with `tally`");
    return answer;
  }

  /** The URL identifies the node, because a faulty one can give the {@code node_id} of another. */
  void addAnswer(URI nodeUrl, JsonNode answer) {
    for (JsonNode item : answer.path("results")) {
      NodeVote vote =
          new NodeVote(
              answer.path("node_id").asText(),
              item.path("proposal_id").asText(),
              item.path("result").asText(),
              item.path("recorded_choice").textValue());
      votesByKey.merge(nodeUrl + " " + vote.proposalId, vote, VoteResults::mergeRepeat);
    }
  }

  /** A repeat of a late vote is `accepted`, so the first result stays. */
  private static NodeVote mergeRepeat(NodeVote earlier, NodeVote later) {
    if (earlier.recordedChoice != null) {
      return earlier;
    }
    return earlier.isStored() && later.isStored()
        ? new NodeVote(later.nodeId, later.proposalId, earlier.result, later.recordedChoice)
        : later;
  }

  /** Returns the proposals with a vote that only its node's disk holds. */
  List<String> listPendingIds() {
    return streamVotes().filter(NodeVote::isPending).map(NodeVote::proposalId).distinct().toList();
  }

  List<ObjectNode> listRows() {
    return streamVotes()
        .map(
            vote ->
                Output.createObject()
                    .put("node_id", vote.nodeId)
                    .put("proposal_id", vote.proposalId)
                    .put("result", vote.result)
                    .put("recorded_choice", vote.recordedChoice))
        .toList();
  }

  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    List<String> otherNodeIds =
        streamVotes()
            .filter(vote -> vote.recordedChoice != null && !vote.recordedChoice.equals(choice))
            .map(NodeVote::nodeId)
            .distinct()
            .toList();
    if (!otherNodeIds.isEmpty()) {
      problems.add("the ledger holds another choice than %s of %s".formatted(choice, otherNodeIds));
    }
    int pendingCount = listPendingIds().size();
    if (pendingCount > 0) {
      problems.add(
          "votes on %d proposals are stored, but in no final block yet; repeat the command"
              .formatted(pendingCount));
    }
    if (streamVotes().anyMatch(vote -> vote.hasResult(Result.RESERVED))) {
      problems.add(
          "a proposal is reserved for the board, or awaits a correction of a policy that has a board; see `ballots list` and `ballots sign`");
    }
    describeUnstoredVotes().ifPresent(problems::add);
    return problems;
  }

  private Optional<String> describeUnstoredVotes() {
    Set<String> storedIds = listStoredIds();
    List<NodeVote> votes =
        streamVotes().filter(vote -> !storedIds.contains(vote.proposalId)).toList();
    if (votes.isEmpty()) {
      return Optional.empty();
    }
    Map<String, Boolean> isRecordedById = new HashMap<>();
    votes.forEach(
        vote ->
            isRecordedById.merge(
                vote.proposalId, choice.equals(vote.recordedChoice), Boolean::logicalAnd));
    return Optional.of(
        "no node stored a vote on %d proposals: %s; the ledger already holds %s of every given node on %d of them"
            .formatted(
                isRecordedById.size(),
                votes.stream().map(NodeVote::result).distinct().toList(),
                choice,
                Collections.frequency(isRecordedById.values(), true)));
  }

  private Set<String> listStoredIds() {
    return streamVotes()
        .filter(NodeVote::isStored)
        .map(NodeVote::proposalId)
        .collect(Collectors.toSet());
  }

  int getExitCode() {
    if (streamVotes().anyMatch(vote -> vote.hasResult(Result.UNAVAILABLE))) {
      return ExitCode.UNAVAILABLE;
    }
    Set<String> storedIds = listStoredIds();
    for (NodeVote vote : votesByKey.values()) {
      boolean isAdmitted =
          vote.isStored()
              || (vote.hasResult(Result.DECIDED) && storedIds.contains(vote.proposalId));
      if (!vote.isPending() && !(isAdmitted && choice.equals(vote.recordedChoice))) {
        return ExitCode.NEGATIVE_RESULT;
      }
    }
    return listPendingIds().isEmpty() ? ExitCode.SUCCESS : ExitCode.UNAVAILABLE;
  }

  private Stream<NodeVote> streamVotes() {
    return votesByKey.values().stream();
  }
}
