package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.Urls;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.config.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

  /** The valid answers and the errors, each in the order of the nodes. */
  public record Responses<T>(Map<URI, T> answersByNode, Map<URI, ApiError> errors) {
    public Collection<T> listAnswers() {
      return answersByNode.values();
    }

    /** Like {@link #createResult()}, and says that {@code unproved} rests on the nodes' reports. */
    public ObjectNode createResult(String unproved) {
      return Provenances.addUnproved(createResult(), unproved, answersByNode.keySet());
    }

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

  /** Retries each node until the timeout, with POST if there is a {@code body}. */
  public Responses<JsonNode> callAllNodes(String target, @Nullable JsonNode body)
      throws IOException {
    try (ClientSession session = openSession()) {
      return callAllNodes(session, target, body, true, Function.identity());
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

  /** Throws {@link IllegalArgumentException} unless {@code --node} names exactly one node. */
  URI getOnlyNode() {
    List<URI> nodeUrls = connection.getNodeUrls();
    checkArgument(nodeUrls.size() == 1, "--node must name one node, got %s", nodeUrls.size());
    return nodeUrls.getFirst();
  }

  /**
   * Posts {@code body} to every node, and retries each until the timeout. One node's failure does
   * not affect the others.
   *
   * @param session one of {@link #openSession}
   * @param parseAnswer runs concurrently. Its {@link IllegalArgumentException} or {@link
   *     VerificationException} becomes that node's error.
   */
  <T> Responses<T> postToAllNodes(
      ClientSession session, String target, Object body, Function<JsonNode, T> parseAnswer) {
    return callAllNodes(session, target, body, true, parseAnswer);
  }

  /**
   * Like {@link #postToAllNodes}, with GET. Once one node has given a valid answer, a node that
   * accepts no connection is not retried.
   */
  <T> Responses<T> readAllNodes(
      ClientSession session, String target, Function<JsonNode, T> parseAnswer) {
    return callAllNodes(session, target, null, false, parseAnswer);
  }

  private <T> Responses<T> callAllNodes(
      ClientSession session,
      String target,
      @Nullable Object body,
      boolean awaitsStoppedNodes,
      Function<JsonNode, T> parseAnswer) {
    List<URI> nodeUrls = connection.getNodeUrls();
    List<CirraneClient> clients = nodeUrls.stream().map(session::createClient).toList();
    CompletableFuture<T> firstAnswer = new CompletableFuture<>();
    List<CompletableFuture<T>> answers = new ArrayList<>();
    for (int index = 0; index < clients.size(); index++) {
      CompletableFuture<ApiError> connectFailure = new CompletableFuture<>();
      CompletableFuture<JsonNode> call =
          clients
              .get(index)
              .callOperatorRoute(
                  target,
                  body,
                  tokens.get(index % tokens.size()),
                  session.getRemainingTime(),
                  connectFailure::complete);
      if (!awaitsStoppedNodes) {
        var _ =
            connectFailure.thenAcceptBoth(
                firstAnswer, (error, _) -> call.completeExceptionally(new ApiException(error)));
      }
      answers.add(call.thenApplyAsync(parseAnswer));
      var _ = answers.getLast().thenAccept(firstAnswer::complete);
    }
    var responses = new Responses<T>(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (int index = 0; index < answers.size(); index++) {
      URI url = nodeUrls.get(index);
      try {
        responses.answersByNode().put(url, ClientSession.await(answers.get(index)));
      } catch (IllegalArgumentException | VerificationException e) {
        responses
            .errors()
            .put(url, new ApiError(ErrorCode.UNAVAILABLE, "invalid answer: " + e.getMessage()));
      } catch (ApiException e) {
        responses.errors().put(url, e.getError());
      } finally {
        clients.get(index).close();
      }
    }
    return responses;
  }
}
