package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the answers to one query that are not sufficient by themselves. */
final class Reports<T> {
  /** The answer of one node. */
  sealed interface Report<T> {
    URI node();
  }

  record Value<T>(URI node, T value) implements Report<T> {}

  record Refusal<T>(URI node, ApiError error) implements Report<T> {}

  private final Confirmation<T> confirmation;
  private final Map<URI, Report<T>> reportsByNode = new LinkedHashMap<>();

  Reports(Confirmation<T> confirmation) {
    this.confirmation = confirmation;
  }

  /** Returns the result of the query, if {@code report} and that of another node determine it. */
  Optional<Report<T>> addReport(Report<T> report) {
    Report<T> earlier = reportsByNode.put(report.node(), report);
    return reportsByNode.values().stream()
        .filter(other -> !other.node().equals(report.node()))
        .flatMap(
            other ->
                combineReports(other, report)
                    .or(() -> interpolateReport(other, earlier, report))
                    .stream())
        .findFirst();
  }

  private Optional<Report<T>> interpolateReport(
      Report<T> middle, @Nullable Report<T> earlier, Report<T> later) {
    return middle instanceof Value<T> answer
            && earlier instanceof Value<T> first
            && later instanceof Value<T> last
        ? confirmation
            .interpolation()
            .confirmAnswer(answer.value(), first.value(), last.value())
            .map(value -> new Value<>(answer.node(), value))
        : Optional.empty();
  }

  private Optional<Report<T>> combineReports(Report<T> first, Report<T> second) {
    return switch (first) {
      case Value<T> value when second instanceof Value<T> other ->
          confirmation
              .combine()
              .apply(value.value(), other.value())
              .map(selected -> new Value<>(second.node(), selected));
      case Value<T> value ->
          Optional.of(first).filter(_ -> confirmation.refutesRefusal().test(value.value()));
      case Refusal<T> refusal when second instanceof Refusal<T> other ->
          Optional.of(first).filter(_ -> refusal.error().code() == other.error().code());
      case Refusal<T> _ -> combineReports(second, first);
    };
  }

  /** Returns the newest report that supersedes or refutes {@code confirmed}, or else that one. */
  Report<T> selectNewest(Report<T> confirmed) {
    Report<T> newest = confirmed;
    for (Report<T> report : reportsByNode.values()) {
      newest = combineReports(newest, report).orElse(newest);
    }
    return newest;
  }

  List<URI> listInferiorNodes() {
    return streamValues()
        .filter(
            report ->
                streamValues()
                    .anyMatch(
                        other -> confirmation.isInferior().test(report.value(), other.value())))
        .map(Value::node)
        .toList();
  }

  private Stream<Value<T>> streamValues() {
    return reportsByNode.values().stream()
        .flatMap(report -> report instanceof Value<T> value ? Stream.of(value) : Stream.empty());
  }

  Set<URI> getNodes() {
    return reportsByNode.keySet();
  }

  /** Returns the report of the only node that has given one. */
  Optional<Report<T>> findUndisputed() {
    return reportsByNode.size() == 1 ? reportsByNode.values().stream().findAny() : Optional.empty();
  }

  String describeReports() {
    return "no two nodes agree: "
        + reportsByNode.values().stream()
            .map(
                report ->
                    report.node()
                        + (report instanceof Refusal<T> refusal
                            ? " refused (" + refusal.error().message() + ")"
                            : " answered"))
            .toList();
  }
}
