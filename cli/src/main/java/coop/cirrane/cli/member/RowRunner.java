package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs one call per row of a file, many at a time, prints the progress, and reports a result per
 * change. The ledger does not keep the order of concurrent proposals, so a row starts only after
 * the previous row with each of its keys has succeeded. A refused row can pass in a later run, and
 * a successor's expected version can rest on a row that did not pass.
 */
final class RowRunner<T, R> {
  static final int MAX_STREAMED_COUNT = 2_048;
  static final int MAX_REQUEST_COUNT = 32;
  static final String RECEIPT_ERROR_FIELD = "receipt_error";

  private static final long PROGRESS_INTERVAL_NS = 1_000_000_000L;
  private static final ImmutableSet<String> SUCCESS_STATUSES =
      ImmutableSet.of("passed", "received", "valid");

  /** Adds {@code status} and further fields to the results of a proposal, one per change. */
  @FunctionalInterface
  interface ResultWriter<R> {
    void write(R result, List<ObjectNode> results);
  }

  private record Completion<R>(int rowIndex, CompletableFuture<R> result) {}

  private final Output output;
  private final int maxConcurrentCount;
  private final Function<T, Proposal> getProposal;
  private final Deque<Integer> readyIndexes = new ArrayDeque<>();
  private final SetMultimap<Integer, Integer> successorsByIndex = LinkedHashMultimap.create();
  private final List<Integer> predecessorCounts = new ArrayList<>();
  private final BlockingQueue<Completion<R>> completions = new LinkedBlockingQueue<>();
  private final List<List<ObjectNode>> resultsByRow = new ArrayList<>();

  RowRunner(Output output, int maxConcurrentCount, Function<T, Proposal> getProposal) {
    this.output = output;
    this.maxConcurrentCount = maxConcurrentCount;
    this.getProposal = getProposal;
  }

  /** Returns the report. After a row times out, no further row starts. */
  @CanIgnoreReturnValue
  ObjectNode run(
      List<Row<T>> rows, Function<T, CompletableFuture<R>> startCall, ResultWriter<R> writer)
      throws InterruptedException {
    prepareRows(rows);
    boolean isUnavailable = false;
    int activeCount = 0;
    int doneCount = 0;
    long progressTimeNs = System.nanoTime();
    while (activeCount > 0 || (!isUnavailable && !readyIndexes.isEmpty())) {
      for (;
          !isUnavailable && activeCount < maxConcurrentCount && !readyIndexes.isEmpty();
          activeCount++) {
        int rowIndex = readyIndexes.removeFirst();
        CompletableFuture<R> result = startCall.apply(rows.get(rowIndex).value());
        result.whenComplete((_, _) -> completions.add(new Completion<>(rowIndex, result)));
      }
      Completion<R> completion = completions.poll(PROGRESS_INTERVAL_NS, TimeUnit.NANOSECONDS);
      if (completion != null) {
        activeCount--;
        doneCount++;
        isUnavailable |= !recordResult(completion, writer);
        if (hasFailed(completion.rowIndex())) {
          successorsByIndex.removeAll(completion.rowIndex());
        }
        for (int successorIndex : successorsByIndex.get(completion.rowIndex())) {
          predecessorCounts.set(successorIndex, predecessorCounts.get(successorIndex) - 1);
          if (predecessorCounts.get(successorIndex) == 0) {
            readyIndexes.add(successorIndex);
          }
        }
      }
      if (System.nanoTime() - progressTimeNs >= PROGRESS_INTERVAL_NS) {
        progressTimeNs = System.nanoTime();
        output.printProgress(doneCount + " of " + rows.size() + " rows done");
      }
    }
    return createReport();
  }

  private boolean hasFailed(int rowIndex) {
    return !SUCCESS_STATUSES.contains(
        resultsByRow.get(rowIndex).getFirst().get("status").textValue());
  }

  private void prepareRows(List<Row<T>> rows) {
    Map<List<String>, Integer> lastIndexesByKey = new HashMap<>();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      Row<T> row = rows.get(rowIndex);
      Proposal proposal = getProposal.apply(row.value());
      String proposalId = proposal.computeId().toHex();
      List<ObjectNode> results = new ArrayList<>();
      int predecessorCount = 0;
      for (KeyChange change : proposal.changes()) {
        results.add(
            Output.createObject()
                .put(
                    "line",
                    row.lineNumbers().get(Math.min(results.size(), row.lineNumbers().size() - 1)))
                .put("status", "not_sent")
                .put("type", change.type())
                .put("key", change.key())
                .put("proposal_id", proposalId));
        Integer previousIndex =
            lastIndexesByKey.put(List.of(change.type(), change.key()), rowIndex);
        if (previousIndex != null && successorsByIndex.put(previousIndex, rowIndex)) {
          predecessorCount++;
        }
      }
      resultsByRow.add(results);
      predecessorCounts.add(predecessorCount);
      if (predecessorCount == 0) {
        readyIndexes.add(rowIndex);
      }
    }
  }

  /** Returns false if the result is unknown, or if its receipt was not saved. */
  private boolean recordResult(Completion<R> completion, ResultWriter<R> writer) {
    List<ObjectNode> results = resultsByRow.get(completion.rowIndex());
    try {
      writer.write(ClientSession.await(completion.result()), results);
      return !results.getFirst().has(RECEIPT_ERROR_FIELD);
    } catch (ApiException e) {
      boolean isUnknown = e.getError().code().isRetryable();
      results.forEach(
          row ->
              row.put("status", isUnknown ? "unknown" : "refused")
                  .put("message", e.getError().message()));
      return !isUnknown;
    }
  }

  /** Counts the statuses that the results have now. */
  ObjectNode createReport() {
    ObjectNode report = Output.createObject();
    ArrayNode results = report.putArray("rows");
    resultsByRow.stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingLong(row -> row.get("line").longValue()))
        .forEach(results::add);
    Map<String, Integer> countsByStatus = new TreeMap<>();
    results.forEach(row -> countsByStatus.merge(row.get("status").textValue(), 1, Integer::sum));
    countsByStatus.forEach(report.put("row_count", results.size()).putObject("counts")::put);
    return report;
  }

  /** {@code report} is a result of {@link #run}. */
  static int getExitCode(ObjectNode report) {
    JsonNode counts = report.get("counts");
    if (counts.has("unknown") || report.findValue(RECEIPT_ERROR_FIELD) != null) {
      return ExitCode.UNAVAILABLE;
    }
    return counts.propertyStream().map(Map.Entry::getKey).allMatch(SUCCESS_STATUSES::contains)
        ? ExitCode.SUCCESS
        : ExitCode.NEGATIVE_RESULT;
  }
}
