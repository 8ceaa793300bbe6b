package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.Urls;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.node.config.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that calls an operator route on every node that {@code --node} names, concurrently. */
public final class OperatorOptions {
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--token-file",
      required = true,
      split = ",",
      paramLabel = "FILE",
      description =
          "The operator token of each node, in the order of --node, or one token for all of them.")
  private List<Path> tokenFiles;

  private final List<String> tokens = new ArrayList<>();

  /** The answers and the errors, each in the order of the nodes. */
  public record Responses(List<JsonNode> answers, Map<URI, ApiError> errors) {
    /** Returns a result object that lists the nodes that failed, if any did. */
    public ObjectNode createResult() {
      ObjectNode result = Output.createObject();
      errors.forEach(
          (url, error) ->
              result
                  .withArrayProperty("errors")
                  .addObject()
                  .put("node", url.toString())
                  .put("error", error.message()));
      return result;
    }

    /** Returns {@code codeWithoutErrors} if every node answered. */
    public int getExitCode(int codeWithoutErrors) {
      if (errors.isEmpty()) {
        return codeWithoutErrors;
      }
      return errors.values().stream().allMatch(error -> error.code().isRetryable())
          ? ExitCode.UNAVAILABLE
          : ExitCode.BAD_INPUT;
    }
  }

  Epoch fetchCurrentEpoch() throws IOException {
    try (ClientSession session = new ClientSession(connection)) {
      return session.getCurrentEpoch();
    }
  }

  /** Uses POST if there is a {@code body}. One node's failure does not affect the others. */
  public Responses callAllNodes(String target, @Nullable JsonNode body) throws IOException {
    return callAllNodes(target, body, _ -> {});
  }

  /** An {@link IllegalArgumentException} of {@code verifyAnswer} becomes that node's error. */
  Responses callAllNodes(String target, @Nullable JsonNode body, Consumer<JsonNode> verifyAnswer)
      throws IOException {
    try (ClientSession session = openSession()) {
      return callAllNodes(session, target, body, verifyAnswer);
    }
  }

  /** Reads the tokens. The calls of one session share its timeout. */
  ClientSession openSession() throws IOException {
    List<URI> nodeUrls = connection.getNodeUrls();
    nodeUrls.forEach(
        url -> Urls.checkConfidential("--node receives the operator token, so it", url));
    checkArgument(
        tokenFiles.size() == 1 || tokenFiles.size() == nodeUrls.size(),
        "expected one --token-file or one for each of the %s nodes, got %s",
        nodeUrls.size(),
        tokenFiles.size());
    tokens.clear();
    for (Path file : tokenFiles) {
      String token = SecretFiles.read(file).strip();
      checkArgument(
          token.matches("\\p{Graph}+"), "%s must hold an operator token on one line", file);
      tokens.add(token);
    }
    return new ClientSession(connection);
  }

  /** Requires a {@code session} of {@link #openSession}, and throws the node's error. */
  JsonNode callOnlyNode(ClientSession session, String target, Object body) {
    int nodeCount = connection.getNodeUrls().size();
    checkArgument(nodeCount == 1, "--node must name one node, got %s", nodeCount);
    return session.call(
        (client, timeout) -> client.callOperatorRoute(target, body, tokens.getFirst(), timeout));
  }

  /** Requires a {@code session} of {@link #openSession}. */
  Responses callAllNodes(
      ClientSession session,
      String target,
      @Nullable JsonNode body,
      Consumer<JsonNode> verifyAnswer) {
    List<URI> nodeUrls = connection.getNodeUrls();
    List<CirraneClient> clients = nodeUrls.stream().map(session::createClient).toList();
    List<CompletableFuture<JsonNode>> calls = new ArrayList<>();
    for (int index = 0; index < clients.size(); index++) {
      calls.add(
          clients
              .get(index)
              .callOperatorRoute(
                  target, body, tokens.get(index % tokens.size()), session.getRemainingTime()));
    }
    var responses = new Responses(new ArrayList<>(), new LinkedHashMap<>());
    for (int index = 0; index < calls.size(); index++) {
      try {
        JsonNode answer = ClientSession.await(calls.get(index));
        verifyAnswer.accept(answer);
        responses.answers().add(answer);
      } catch (IllegalArgumentException e) {
        responses
            .errors()
            .put(
                nodeUrls.get(index),
                new ApiError(ErrorCode.UNAVAILABLE, "invalid answer: " + e.getMessage()));
      } catch (ApiException e) {
        responses.errors().put(nodeUrls.get(index), e.getError());
      } finally {
        clients.get(index).close();
      }
    }
    return responses;
  }
}
