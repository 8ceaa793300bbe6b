package coop.cirrane.client;

import com.google.common.base.Joiner;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;

/**
 * What the nodes have replied to one query. At least one of the maps is not empty.
 *
 * @param answersByNode the answers that passed their verification, in the order of the client's
 *     URLs
 * @param refusalsByNode the errors that no retry would change, likewise
 */
record Replies<T>(SequencedMap<URI, T> answersByNode, SequencedMap<URI, ApiError> refusalsByNode) {

  /** Returns the greatest answer. Each is authentic, so it refutes every refusal. */
  T selectNewest(Comparator<T> order) {
    return answersByNode.values().stream().max(order).orElseThrow(this::createRefusal);
  }

  /** Returns the refusal that all refusing nodes give, or else an error that lists them. */
  ApiException createRefusal() {
    if (refusalsByNode.values().stream().map(ApiError::code).distinct().count() > 1) {
      return createContradiction(_ -> 0);
    }
    return new ApiException(attributeRefusal(refusalsByNode));
  }

  /** No proof covers a refusal, so its message names the nodes that gave its code. */
  static ApiError attributeRefusal(SequencedMap<URI, ApiError> refusalsByNode) {
    ApiError error = refusalsByNode.firstEntry().getValue();
    return new ApiError(
        error.code(),
        error.message() + " (reported by " + Joiner.on(", ").join(refusalsByNode.keySet()) + ")");
  }

  /** {@code getContent} is equal for the answers that agree. */
  ApiException createContradiction(Function<T, ?> getContent) {
    Map<Object, List<URI>> nodesByContent = new LinkedHashMap<>();
    answersByNode.forEach(
        (node, answer) ->
            nodesByContent
                .computeIfAbsent(getContent.apply(answer), _ -> new ArrayList<>())
                .add(node));
    List<String> parts = new ArrayList<>();
    nodesByContent
        .values()
        .forEach(
            nodes -> parts.add(nodes + (parts.isEmpty() ? " gave one answer" : " gave another")));
    parts.addAll(describeRefusals(refusalsByNode));
    return new ApiException(
        ErrorCode.UNAVAILABLE,
        "the nodes contradict each other, and no proof decides: " + String.join("; ", parts));
  }

  static List<String> describeRefusals(Map<URI, ApiError> refusalsByNode) {
    return refusalsByNode.entrySet().stream()
        .map(item -> item.getKey() + " refused (" + item.getValue().message() + ")")
        .toList();
  }
}
