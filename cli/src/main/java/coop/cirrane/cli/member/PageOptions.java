package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.PeriodOptions;
import coop.cirrane.cli.Provenances;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.HeightReader;
import coop.cirrane.client.HistoryRange;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.json.Json;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that reads and prints the entries of a query, page by page. */
final class PageOptions {
  private static final int MAX_LIMIT = 100_000;

  @Option(
      names = "--from",
      paramLabel = "INDEX",
      description = "Start here; the previous run's next_from continues it.")
  private @Nullable Long fromIndex;

  @Option(names = "--newest-first", description = "Start at the end of the ledger, and go back.")
  private boolean isNewestFirst;

  @Mixin private PeriodOptions periodOptions;

  @Option(
      names = "--limit",
      defaultValue = "100",
      paramLabel = "N",
      description = "Print at most N entries or proposals (default: ${DEFAULT-VALUE}).")
  private int limit;

  /** The rows of each item of one request, and where the next starts; null at the end. */
  record Page(
      List<List<ObjectNode>> rowsByItem,
      @Nullable Long nextCursor,
      @Nullable Provenance provenance) {}

  /** Reads some of the {@code remainingCount} items that the limit leaves. */
  @FunctionalInterface
  interface PageReader {
    Page readPage(long cursor, int remainingCount);
  }

  /** Returns the selected versions of a key, with one more than the limit. */
  HistoryRange toHistoryRange() {
    checkLimit(limit);
    checkArgument(fromIndex == null || fromIndex >= 0, "--from must be >= 0, got %s", fromIndex);
    return new HistoryRange(
        fromIndex == null || isNewestFirst ? 0 : fromIndex,
        fromIndex != null && isNewestFirst ? fromIndex : Long.MAX_VALUE,
        periodOptions.toRange(),
        limit + 1,
        isNewestFirst);
  }

  static void checkLimit(int limit) {
    checkArgument(
        limit >= 1 && limit <= MAX_LIMIT, "--limit must be in 1..%s, got %s", MAX_LIMIT, limit);
  }

  /** Returns whether an option is set that applies to entries only. */
  boolean needsEntries() {
    return isNewestFirst || !periodOptions.toRange().equals(TimeRange.ALL);
  }

  int printEntries(ClientSession session, EntryQuery filter, Output output) {

    EntryQuery query =
        (isNewestFirst ? filter.reverse() : filter).withPeriod(periodOptions.toRange());
    HeightReader reader = session.getClient().createReader();
    return printRows(
        "entries",
        output,
        (index, remainingCount) -> {
          int pageSize = Math.min(remainingCount, ApiLimits.MAX_PAGE_SIZE);
          EntryList list =
              session.call(
                  (_, timeout) -> reader.listEntries(query.withRange(index, pageSize), timeout));
          List<List<ObjectNode>> rowsByEntry =
              (isNewestFirst ? list.entries().reversed() : list.entries())
                  .stream().map(item -> EntryFormat.listRows(item, query)).toList();

          return new Page(rowsByEntry, list.nextIndex(), list.provenance());
        });
  }

  /**
   * Succeeds only at the limit or the end of the list. If a later page is unavailable, it prints
   * the earlier ones with the cursor that continues them.
   */
  int printRows(String fieldName, Output output, PageReader reader) {
    checkArgument(fromIndex == null || fromIndex >= 0, "--from must be >= 0, got %s", fromIndex);
    Long firstCursor =
        Objects.requireNonNullElse(fromIndex, isNewestFirst ? EntryQuery.END_INDEX : 0L);
    checkLimit(limit);
    ObjectNode report = Output.createObject();
    ArrayNode rows = report.putArray(fieldName);
    Provenances provenances = new Provenances();
    Long cursor = firstCursor;
    int exitCode = ExitCode.SUCCESS;
    try {
      int itemCount = 0;
      while (cursor != null && itemCount < limit && rows.size() < MAX_LIMIT) {
        Page page = reader.readPage(cursor, limit - itemCount);
        page.rowsByItem().forEach(rows::addAll);
        provenances.addAnswer(page.provenance());
        itemCount += page.rowsByItem().size();
        cursor = page.nextCursor();
      }
    } catch (ApiException e) {
      if (firstCursor.equals(cursor) || !e.getError().code().isRetryable()) {
        throw e;
      }
      exitCode = ExitCode.UNAVAILABLE;
      String message = "the list is incomplete, and next_from continues it: " + e.getMessage();
      output.printProgress("cirrane: " + message);
      if (output.isJson()) {
        report.put("error", message).put("exit_code", exitCode);
      }
    }
    output.printResult(
        provenances.addFields(
            report.set("next_from", Json.MAPPER.valueToTree(cursor)), periodOptions.toRange()));
    return exitCode;
  }
}
