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
    receivedProposals = registry.counter("cirrane.api.proposals.received");
    sentReceipts = registry.counter("cirrane.api.receipts.streamed");
  }

  void countResponse(int status) {
    responsesByStatus
        .computeIfAbsent(
            status,
            _ -> registry.counter("cirrane.api.responses", "status", Integer.toString(status)))
        .increment();
  }

  void countSubmission(Optional<ApiError> error) {
    error
        .map(
            refusal ->
                refusalsByCode.computeIfAbsent(
                    refusal.code(),
                    code ->
                        registry.counter(
                            "cirrane.api.proposals.refused", "code", Json.toName(code))))
        .orElse(receivedProposals)
        .increment();
  }

  void countReceipts(int count) {
    sentReceipts.increment(count);
  }
}
