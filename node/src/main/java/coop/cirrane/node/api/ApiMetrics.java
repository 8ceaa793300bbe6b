package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.runtime.StageMetrics;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The API's counters. Thread-safe. */
final class ApiMetrics {
  private final MeterRegistry registry;
  private final Counter receivedProposals;
  private final Counter sentReceipts;
  private final Timer acceptTimer;
  private final Timer receiptTimer;
  private final Map<Integer, Counter> responsesByStatus = new ConcurrentHashMap<>();
  private final Map<ErrorCode, Counter> refusalsByCode = new ConcurrentHashMap<>();

  ApiMetrics(MeterRegistry registry) {
    this.registry = registry;
    receivedProposals = createCounter("proposals.received", "Proposals that this node accepted");
    acceptTimer = StageMetrics.createProposalTimer(registry, "accepted");
    receiptTimer = StageMetrics.createProposalTimer(registry, "receipt_sent");
    sentReceipts = createCounter("receipts.streamed", "Receipts sent on proposal streams");
  }

  void countResponse(int status) {
    responsesByStatus
        .computeIfAbsent(
            status,
            _ -> createCounter("responses", "HTTP responses", "status", Integer.toString(status)))
        .increment();
  }

  void countSubmission(Optional<ApiError> error, long arrivalTimeNs) {
    if (error.isEmpty()) {
      acceptTimer.record(System.nanoTime() - arrivalTimeNs, TimeUnit.NANOSECONDS);
    }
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

  /** {@code decisionTimeNs} is when the stream learned of the oldest decision of the bundle. */
  void countReceipts(int count, long decisionTimeNs) {
    receiptTimer.record(System.nanoTime() - decisionTimeNs, TimeUnit.NANOSECONDS);
    sentReceipts.increment(count);
  }

  private Counter createCounter(String name, String description, String... tags) {
    return Counter.builder("cirrane.api." + name)
        .description(description)
        .tags(tags)
        .register(registry);
  }
}
