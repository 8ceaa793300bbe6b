package coop.cirrane.faults.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.HistoryWriter;
import coop.cirrane.testbed.devnet.DevnetNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Casts manual votes, and records their acknowledgments. It repeats a vote until the node has
 * stored it and never afterwards, because a repetition could hide a loss. Thread-safe.
 */
final class Operators implements AutoCloseable {
  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int MAX_IDS_PER_REQUEST = 256;

  private record Vote(Choice choice, long dueNs) {}

  private final HistoryWriter history;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Map<Digest, Vote>> votesByNodeId = new HashMap<>();
  private final List<Thread> threads = new ArrayList<>();

  /** {@code nodesDirectory} holds each node's configuration directory. */
  Operators(Path nodesDirectory, List<DevnetNode> nodes, HistoryWriter history) throws IOException {
    this.history = history;
    for (DevnetNode node : nodes) {
      String token =
          Files.readString(nodesDirectory.resolve(node.nodeId()).resolve("operator.token")).strip();
      Map<Digest, Vote> votes = new ConcurrentHashMap<>();
      votesByNodeId.put(node.nodeId(), votes);
      threads.add(Thread.startVirtualThread(() -> castUntilInterrupted(node, token, votes)));
    }
  }

  void scheduleVote(String nodeId, Digest proposalId, Choice choice, Duration delay) {
    Objects.requireNonNull(votesByNodeId.get(nodeId))
        .put(proposalId, new Vote(choice, history.getTimeNs() + delay.toNanos()));
  }

  int countPendingVotes() {
    return votesByNodeId.values().stream().mapToInt(Map::size).sum();
  }

  private void castUntilInterrupted(DevnetNode node, String token, Map<Digest, Vote> votes) {
    try {
      while (true) {
        Thread.sleep(REQUEST_INTERVAL);
        castDueVotes(node, token, votes, Choice.YES);
        castDueVotes(node, token, votes, Choice.NO);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void castDueVotes(DevnetNode node, String token, Map<Digest, Vote> votes, Choice choice)
      throws InterruptedException {
    long startNs = history.getTimeNs();
    List<Digest> dueIds =
        votes.entrySet().stream()
            .filter(vote -> vote.getValue().choice == choice && vote.getValue().dueNs <= startNs)
            .map(Map.Entry::getKey)
            .limit(MAX_IDS_PER_REQUEST)
            .toList();
    if (dueIds.isEmpty()) {
      return;
    }
    HttpRequest request =
        HttpRequest.newBuilder(node.apiUrl().resolve("/v1/operator/ballots"))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(
                    Json.toBytes(Map.of("vote", choice, "proposal_ids", dueIds))))
            .build();
    var exchange = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    HttpResponse<byte[]> response;
    try {
      response = exchange.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      exchange.cancel(true);
      return;
    }
    if (response.statusCode() != 200) {
      return;
    }
    for (JsonNode item : Json.parse(response.body(), JsonNode.class).path("results")) {
      Digest proposalId = Digest.parseHex("proposal_id", item.path("proposal_id").asText());
      String result = item.path("result").asText();
      if (!result.equals("not_awaiting") && !result.equals("unavailable")) {
        history.append(new Event.ManualVote(startNs, node.nodeId(), proposalId, result));
        votes.remove(proposalId);
      }
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    http.shutdownNow();
  }
}
