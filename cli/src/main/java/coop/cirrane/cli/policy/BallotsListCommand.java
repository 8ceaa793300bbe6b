package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.node.policy.BallotCursor;
import coop.cirrane.node.policy.BallotRoutes;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
      names = "--after",
      paramLabel = "CURSOR",
      description =
          "Continue after the next_cursor of an earlier page. Unlike --offset, this skips nothing after votes.")
  private @Nullable String after;

  @Option(
      names = "--limit",
      defaultValue = "100",
      paramLabel = "N",
      description = "Proposals per node (default: ${DEFAULT-VALUE}).")
  private int limit;

  @Option(names = "--type", paramLabel = "TYPE", description = "Only proposals of this type.")
  private @Nullable String type;

  @Override
  public Integer call() throws IOException {
    checkArgument(offset >= 0, "--offset must be >= 0, got %s", offset);
    checkArgument(
        limit >= 1 && limit <= ApiLimits.MAX_PAGE_SIZE,
        "--limit must be in 1..%s, got %s",
        ApiLimits.MAX_PAGE_SIZE,
        limit);
    String cursorQuery = after == null ? "" : "&after=" + BallotCursor.parse(after);
    String typeQuery =
        type == null ? "" : "&type=" + URLEncoder.encode(type, StandardCharsets.UTF_8);
    try (ClientSession session = operator.openSession()) {
      return printBallots(
          session,
          operator.readAllNodes(
              session,
              BallotRoutes.PATH + "?offset=" + offset + "&limit=" + limit + cursorQuery + typeQuery,
              AwaitingBallots::verifyListing));
    }
  }

  private int printBallots(ClientSession session, OperatorOptions.Responses<JsonNode> responses) {
    // Cursors are the same on all nodes. The page ends where the first node's page ends.
    Optional<BallotCursor> next =
        responses.listAnswers().stream()
            .filter(answer -> answer.has("next_cursor"))
            .map(answer -> BallotCursor.parse(answer.path("next_cursor").asText()))
            .min(Comparator.naturalOrder());
    ObjectNode result =
        responses.createResult("which proposals await each node and why, and the current values");
    ArrayNode nodes = result.putArray("nodes");
    Map<String, ObjectNode> ballotsById = new LinkedHashMap<>();
    for (JsonNode answer : responses.listAnswers()) {
      for (JsonNode ballot : answer.path("ballots")) {
        if (offset == 0
            && next.isPresent()
            && BallotCursor.parse(ballot.path("cursor").asText()).compareTo(next.get()) > 0) {
          continue;
        }
        ObjectNode merged =
            ballotsById.computeIfAbsent(
                ballot.path("proposal_id").asText(), _ -> ballot.deepCopy());
        merged.withArrayProperty("node_ids").add(answer.path("node_id"));
        if (Stream.of("current_value", "current_version", "cancels")
            .anyMatch(name -> !merged.findValues(name).equals(ballot.findValues(name)))) {
          merged.put(
              "conflict",
              "the nodes report different current or scheduled values; `cirrane value` proves one");
        }
      }
      nodes.add(((ObjectNode) answer).without(List.of("ballots", "next_cursor")));
    }
    addDominanceWarnings(session, ballotsById.values());
    next.ifPresent(cursor -> result.put("next_cursor", cursor.toString()));
    if (output.isJson()) {
      result.putArray("ballots").addAll(ballotsById.values());
    } else {
      // A table would be too wide, and a shortened value could hide what is being voted on.
      ballotsById.forEach(
          (id, ballot) -> {
            ballot.remove(List.of("proposal_id", "cursor"));
            for (String name :
                List.of("deadline", "effective", "current_changed", "current_effective")) {
              formatTimes(ballot, name);
            }
            if (ballot.remove("changes") instanceof ArrayNode changes) {
              for (int index = 0; index < changes.size(); index++) {
                ballot.set("change " + (index + 1), changes.get(index));
              }
            }
            result.set(id, ballot);
          });
    }
    output.printResult(result);
    return responses.getExitCode(ExitCode.SUCCESS);
  }

  /** Replaces the field at every depth, so in the changes and their cancelled values too. */
  private static void formatTimes(JsonNode node, String name) {
    node.forEach(child -> formatTimes(child, name));
    if (node instanceof ObjectNode object && object.has(name + "_ms")) {
      object.put(name, Instant.ofEpochMilli(object.remove(name + "_ms").asLong()).toString());
    }
  }

  private static void addDominanceWarnings(ClientSession session, Collection<ObjectNode> ballots) {
    for (ObjectNode ballot : ballots) {
      List<KeyChange> changes =
          (ballot.has("changes") ? ballot.get("changes").valueStream() : Stream.of(ballot))
              .map(
                  change ->
                      new KeyChange(
                          change.path("type").asText(),
                          change.path("key").asText(),
                          change.path("value").asText()))
              .filter(change -> ProposalType.isGovernance(change.type(), RulesVersion.LATEST))
              .toList();
      if (!changes.isEmpty()) {
        List<String> warnings =
            DominanceOptions.listWarnings(session.getCurrentEpoch().snapshot(), List.of(changes));
        if (!warnings.isEmpty()) {
          ballot.put("warning", "if it passes, " + String.join("; ", warnings));
        }
      }
    }
  }
}
