package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the right one among the replies of several nodes at one height. Honest nodes reply alike
 * there, so only a proof decides a difference, and never the number of nodes.
 */
interface Arbiter<T> {
  /** An answer with the nodes that gave it. */
  record Agreement<T>(T answer, List<URI> nodes) {}

  /** Returns a value that is equal for the answers of honest nodes. */
  Object getContent(T answer);

  /** Returns whether an honest node can give {@code refusal}, unless an answer refutes it. */
  boolean isCredible(ApiError refusal);

  /** Returns whether {@code answer} proves every refusal false. */
  boolean refutesRefusals(T answer);

  /**
   * Returns a test that an honest node's answer passes, if one of {@code answers} is such an
   * answer. They differ, and the test fails one of them if a proof can.
   */
  CompletableFuture<Predicate<T>> createTest(List<T> answers);

  /**
   * Returns whether a proof in {@code other}, which may be wrong itself, shows {@code answer}
   * wrong.
   */
  default boolean isRefutedBy(T answer, T other) {
    return false;
  }

  /** Fails with the nodes' common refusal, or with UNAVAILABLE if a contradiction remains. */
  default CompletableFuture<Agreement<T>> resolveReplies(Replies<T> replies) {
    SequencedMap<URI, ApiError> refusals = new LinkedHashMap<>(replies.refusalsByNode());
    refusals.values().removeIf(refusal -> !isCredible(refusal));
    if (replies.answersByNode().isEmpty()) {
      throw (refusals.isEmpty() ? replies : new Replies<>(replies.answersByNode(), refusals))
          .createRefusal();
    }
    return eliminateAnswers(replies.answersByNode())
        .thenApply(
            answers -> {
              T answer = answers.firstEntry().getValue();
              if (hasDifference(answers) || !(refusals.isEmpty() || refutesRefusals(answer))) {
                throw new Replies<>(answers, refusals).createContradiction(this::getContent);
              }
              if (replies.answersByNode().values().stream()
                  .anyMatch(other -> isRefutedBy(answer, other))) {
                throw createRefutation(replies.answersByNode());
              }
              return new Agreement<>(answer, List.copyOf(answers.keySet()));
            });
  }

  private ApiException createRefutation(Map<URI, T> answers) {
    return new ApiException(
        ErrorCode.UNAVAILABLE, "a proof refutes each of the answers of " + answers.keySet());
  }

  private boolean hasDifference(Map<URI, T> answers) {
    Object content = getContent(answers.values().iterator().next());
    return answers.values().stream()
        .skip(1)
        .anyMatch(answer -> !content.equals(getContent(answer)));
  }

  private CompletableFuture<SequencedMap<URI, T>> eliminateAnswers(SequencedMap<URI, T> answers) {
    if (!hasDifference(answers)) {
      return CompletableFuture.completedFuture(answers);
    }
    return createTest(List.copyOf(answers.values()))
        .thenCompose(
            test -> {
              SequencedMap<URI, T> rest = new LinkedHashMap<>(answers);
              if (!rest.values().removeIf(test.negate())) {
                return CompletableFuture.completedFuture(answers);
              }
              if (rest.isEmpty()) {
                throw createRefutation(answers);
              }
              return eliminateAnswers(rest);
            });
  }
}
