package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.json.Json;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The API's counters. Thread-safe. */
final class ApiMetrics {
  private final MeterRegistry registry;
  private final Counter receivedProposals;
  private final Counter sentReceipts;
  private final Map<Integer, Counter> responsesByStatus = new ConcurrentHashMap<>();
  private final Map<ErrorCode, Counter> refusalsByCode = new ConcurrentHashMap<>();

  ApiMetrics(MeterRegistry registry) {
    this.registry = registry;
    receivedProposals = createCounter("proposals.received", "Proposals that this node accepted");
    sentReceipts = createCounter("receipts.streamed", "Receipts sent on proposal streams");
  }

  void countResponse(int status) {
    responsesByStatus
        .computeIfAbsent(
            status,
            _ -> createCounter("responses", "HTTP responses", "status", Integer.toString(status)))
        .increment();
  }

  void countSubmission(Optional<ApiError> error) {
    error
        .map(
            refusal ->
                refusalsByCode.computeIfAbsent(
                    refusal.code(),
                    code ->
                        createCounter(
                            "proposals.refused",
                            "Proposals that this node refused",
                            "code",
                            Json.toName(code))))
        .orElse(receivedProposals)
        .increment();
  }

  void countReceipts(int count) {
    sentReceipts.increment(count);
  }

  private Counter createCounter(String name, String description, String... tags) {
    return Counter.builder("cirrane.api." + name)
        .description(description)
        .tags(tags)
        .register(registry);
  }
}
