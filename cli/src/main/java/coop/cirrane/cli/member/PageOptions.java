package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.PeriodOptions;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.TimeRange;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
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
  record Page(List<List<ObjectNode>> rowsByItem, @Nullable Long nextIndex) {}

  /** Reads at most {@code pageSize} items. */
  @FunctionalInterface
  interface PageReader {
    Page readPage(long fromIndex, int pageSize);
  }

  /** Returns whether an option is set that applies to entries only. */
  boolean needsEntries() {
    return isNewestFirst || !periodOptions.toRange().equals(TimeRange.ALL);
  }

  int printEntries(ClientSession session, EntryQuery filter, Output output) {
    return printEntries(session, filter, output, UnaryOperator.identity());
  }

  /** {@code annotateRows} gets the rows of each entry of one page. */
  int printEntries(
      ClientSession session,
      EntryQuery filter,
      Output output,
      UnaryOperator<List<List<ObjectNode>>> annotateRows) {
    EntryQuery query =
        (isNewestFirst ? filter.reverse() : filter).withPeriod(periodOptions.toRange());
    AtomicBoolean hasMatch = new AtomicBoolean();
    return printRows(
        session,
        "entries",
        output,
        (index, pageSize) -> {
          EntryQuery pageQuery = hasMatch.get() ? query.withoutFirstBound() : query;
          EntryList list =
              session.call(
                  (client, timeout) ->
                      client.listEntries(pageQuery.withRange(index, pageSize), timeout));
          if (!list.entries().isEmpty()) {
            hasMatch.set(true);
          }
          return new Page(
              annotateRows.apply(
                  (isNewestFirst ? list.entries().reversed() : list.entries())
                      .stream().map(item -> EntryFormat.listRows(item, query)).toList()),
              list.nextIndex());
        });
  }

  int printRows(ClientSession session, String fieldName, Output output, PageReader reader) {
    checkArgument(fromIndex == null || fromIndex >= 0, "--from must be >= 0, got %s", fromIndex);
    checkLimit(limit);
    ObjectNode report = Output.createObject();
    ArrayNode rows = report.putArray(fieldName);
    Long nextIndex =
        Objects.requireNonNullElse(fromIndex, isNewestFirst ? EntryQuery.END_INDEX : 0L);
    int itemCount = 0;
    do {
      Page page = reader.readPage(nextIndex, Math.min(limit - itemCount, ApiLimits.MAX_PAGE_SIZE));
      page.rowsByItem().forEach(rows::addAll);
      itemCount += page.rowsByItem().size();
      nextIndex = page.nextIndex();
    } while (nextIndex != null
        && itemCount < limit
        && rows.size() < MAX_LIMIT
        && hasTimeForPage(session));
    output.printResult(report.put("next_from", nextIndex));
    return ExitCode.SUCCESS;
  }

  static void checkLimit(int limit) {
    checkArgument(
        limit >= 1 && limit <= MAX_LIMIT, "--limit must be in 1..%s, got %s", MAX_LIMIT, limit);
  }

  /** A listing that has used half of the timeout ends early, with a next_from. */
  static boolean hasTimeForPage(ClientSession session) {
    return session.getRemainingTime().compareTo(session.getTimeout().dividedBy(2)) > 0;
  }
}
