package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@link RequestExecutor} asks the nodes, and how it judges their answers.
 *
 * @param createRequest gets the part of {@code serverWait} that remains at the start of an attempt
 * @param serverWait how long a node may hold its answer
 * @param verifyBody runs on a verifier thread; any exception counts against the node
 * @param createPageCheck runs at the start of each attempt
 * @param demotesNode whether an answer is valid, but too short to keep its node preferred
 * @param onNodeError gets each error that a node has sent, and none of a proxy or a connection
 * @param onConnectFailure gets the error of each attempt that could not open a connection
 */
record Query<T>(
    Function<Duration, HttpTransport.Request> createRequest,
    Duration serverWait,
    Function<byte[], T> verifyBody,
    RefusalRule refusalRule,
    Supplier<PageCheck<T>> createPageCheck,
    Predicate<T> demotesNode,
    Consumer<ApiError> onNodeError,
    Consumer<ApiError> onConnectFailure) {
  /** Continues the verification of a value with further pages from the node that sent it. */
  @FunctionalInterface
  interface PageCheck<T> {
    CompletableFuture<T> verifyValue(
        T value, Function<String, CompletableFuture<byte[]>> fetchBody);
  }

  Query(
      Function<Duration, HttpTransport.Request> createRequest,
      Duration serverWait,
      Function<byte[], T> verifyBody,
      RefusalRule refusalRule) {
    this(
        createRequest,
        serverWait,
        verifyBody,
        refusalRule,
        () -> (value, _) -> CompletableFuture.completedFuture(value),
        _ -> false,
        _ -> {},
        _ -> {});
  }

  /** Creates a query that the first valid answer or a confirmed refusal ends. */
  Query(HttpTransport.Request request, Duration serverWait, Function<byte[], T> verifyBody) {
    this(_ -> request, serverWait, verifyBody, RefusalRule.CONFIRM);
  }

  Query<T> withRefusalRule(RefusalRule newRule) {
    return new Query<>(
        createRequest,
        serverWait,
        verifyBody,
        newRule,
        createPageCheck,
        demotesNode,
        onNodeError,
        onConnectFailure);
  }

  Query<T> withPageCheck(Supplier<PageCheck<T>> newCreatePageCheck) {
    return new Query<>(
        createRequest,
        serverWait,
        verifyBody,
        refusalRule,
        newCreatePageCheck,
        demotesNode,
        onNodeError,
        onConnectFailure);
  }

  Query<T> withDemotion(Predicate<T> newDemotesNode) {
    return new Query<>(
        createRequest,
        serverWait,
        verifyBody,
        refusalRule,
        createPageCheck,
        newDemotesNode,
        onNodeError,
        onConnectFailure);
  }

  Query<T> withErrorListener(Consumer<ApiError> newOnNodeError) {
    return new Query<>(
        createRequest,
        serverWait,
        verifyBody,
        refusalRule,
        createPageCheck,
        demotesNode,
        newOnNodeError,
        onConnectFailure);
  }

  Query<T> withConnectFailureListener(Consumer<ApiError> newOnConnectFailure) {
    return new Query<>(
        createRequest,
        serverWait,
        verifyBody,
        refusalRule,
        createPageCheck,
        demotesNode,
        onNodeError,
        newOnConnectFailure);
  }

  static Query<SubmissionResult> createSubmission(SignedProposal proposal) {
    return createSubmission("/v1/proposals", proposal, proposal.id());
  }

  /** {@code proposalId} is the ID that the acknowledgment must name. */
  static Query<SubmissionResult> createSubmission(
      String path, Object body, @Nullable Digest proposalId) {
    return new Query<>(
        HttpTransport.Request.createPost(path, body, true),
        Duration.ZERO,
        bytes ->
            AnswerVerifier.verifyAcknowledgment(
                Json.parse(bytes, SubmissionResult.class), proposalId));
  }
}
