package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Comparators;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.TrustOptions;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.PendingReads;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.Notification.Event;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Prints entries as they commit. It verifies all entries and filters locally, so none is skipped.
 */
@Command(
    name = "watch",
    description =
        "Print verified entries as they commit. --timeout limits how long no node may answer.")
public final class WatchCommand implements Callable<Integer> {
  private static final Duration POLL_WAIT = Duration.ofSeconds(2);

  /** An opening does not end the wait for an entry. */
  private static final Duration NOTIFICATION_POLL_WAIT = Duration.ofMillis(500);

  private static final Duration BACKLOG_POLL_WAIT = Duration.ofMillis(1);

  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private TrustOptions trust;
  @Mixin private FilterOptions filterOptions;

  @Option(
      names = "--from",
      paramLabel = "INDEX",
      description = "The first ledger index (default: the end of the ledger).")
  private @Nullable Long fromIndex;

  @Option(names = "--count", paramLabel = "N", description = "End after N entries or events.")
  private long maxCount = Long.MAX_VALUE;

  @Option(names = "--duration", paramLabel = "DURATION", description = "End after this time.")
  private @Nullable Duration duration;

  @Option(
      names = "--open",
      description = "Also print each proposal that opens, as the node reports it.")
  private boolean printsOpenings;

  @Option(
      names = "--deadline-warning",
      paramLabel = "DURATION",
      description = "Also print each proposal that is still open this long before its deadline.")
  private @Nullable Duration deadlineWarning;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "With --open or --deadline-warning, resume after the row with this cursor.")
  private @Nullable String after;

  private long printedCount;
  private long eventCount;
  private long nextIndex;

  /** Null unless openings or deadlines are selected. */
  private @Nullable NotificationCursor cursor;

  @Override
  public Integer call() throws IOException {
    checkArgument(maxCount >= 1, "--count must be >= 1, got %s", maxCount);
    checkArgument(fromIndex == null || fromIndex >= 0, "--from must be >= 0, got %s", fromIndex);
    try (ClientSession session = trust.openSession(connection)) {
      EntryQuery filter = filterOptions.toQuery(session);
      Optional<Notification.Selection> selection = createSelection(filter);
      checkArgument(
          after == null || (selection.isPresent() && fromIndex == null),
          "--after requires --open or --deadline-warning, and excludes --from");
      if (after != null) {
        cursor = NotificationCursor.parse(after);
        nextIndex = cursor.entryIndex();
      } else {
        // A node's cursor has no proof, so its entry index must not select the first outcome.
        nextIndex =
            fromIndex != null ? fromIndex : session.call(CirraneClient::getHead).ledgerSize();
        if (selection.isPresent()) {
          cursor =
              session.call((client, timeout) -> client.createPendingReads().getCursor(timeout));
        }
      }
      output.printProgress("Watching from ledger index " + nextIndex);
      int exitCode = followEntries(session, filter, selection);
      if (output.isJson()) {
        output.getStdout().println(printedCount == 0 ? "[]" : "]");
      }
      return exitCode;
    }
  }

  private Optional<Notification.Selection> createSelection(EntryQuery filter) {
    Set<Event> events = EnumSet.noneOf(Event.class);
    if (printsOpenings) {
      events.add(Event.OPENED);
    }
    if (deadlineWarning != null) {
      events.add(Event.DEADLINE);
    }
    return events.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Notification.Selection(
                events,
                filter.type() == null ? Set.of() : Set.of(filter.type()),
                filter.keyPrefix(),
                deadlineWarning == null
                    ? Notification.Selection.DEFAULT_DEADLINE_WARNING_MS
                    : deadlineWarning.toMillis()));
  }

  private int followEntries(
      ClientSession session, EntryQuery filter, Optional<Notification.Selection> selection) {
    long startTimeNs = System.nanoTime();
    Duration pollWait = selection.isPresent() ? NOTIFICATION_POLL_WAIT : POLL_WAIT;
    PendingReads reads = session.getClient().createPendingReads();
    List<ProvenEntry> entries = List.of();
    boolean hasMoreNotifications = false;
    while (eventCount < maxCount && !output.getStdout().checkError()) {
      Duration wait =
          duration == null
              ? pollWait
              : Comparators.min(pollWait, duration.minusNanos(System.nanoTime() - startTimeNs));
      if (wait.isNegative()) {
        break;
      }
      try {
        if (entries.isEmpty()) {
          // A backlog of notifications must not wait for an entry, nor delay one.
          entries = fetchEntries(session, hasMoreNotifications ? BACKLOG_POLL_WAIT : wait);
        }
        // These are read after the entries and printed before them, so no outcome precedes its
        // opening.
        hasMoreNotifications =
            selection.isPresent()
                && printNotifications(reads, filter, selection.get(), session.getTimeout());
        if (hasMoreNotifications && entries.stream().anyMatch(this::isOpeningPending)) {
          continue;
        }
        for (ProvenEntry item : entries) {
          nextIndex++;
          if (filter.matches(item)) {
            printEvent(
                item.proposal() == null ? "entry" : Json.toName(Event.OUTCOME),
                EntryFormat.listRows(item, filter));
          }
        }
        entries = List.of();
      } catch (ApiException e) {
        String option =
            cursor == null ? "--from " + nextIndex : "--after " + cursor.withEntryIndex(nextIndex);
        output.printProgress("cirrane: " + e.getMessage() + "; continue with " + option);
        return ExitCode.UNAVAILABLE;
      }
    }
    return ExitCode.SUCCESS;
  }

  private List<ProvenEntry> fetchEntries(ClientSession session, Duration wait) {
    return ClientSession.await(
            session
                .getClient()
                .listEntries(
                    EntryQuery.forRange(nextIndex, ApiLimits.MAX_PAGE_SIZE),
                    wait,
                    session.getTimeout().plus(wait)))
        .entries();
  }

  private boolean isOpeningPending(ProvenEntry item) {
    return item.entry().content() instanceof Entry.Decision decision
        && decision
            .count()
            .filter(count -> 2 * count.proposalNumber() + 2 > requireNonNull(cursor).openingStep())
            .isPresent();
  }

  /** Prints one page, and returns whether its node has more. */
  private boolean printNotifications(
      PendingReads reads, EntryQuery filter, Notification.Selection selection, Duration timeout) {
    Notification.Page page =
        ClientSession.await(reads.listNotifications(selection, requireNonNull(cursor), timeout));
    for (Notification item : page.notifications()) {
      cursor = item.cursor();
      if (filter.matchesProposal(item.proposal().proposal())) {
        printEvent(
            Json.toName(item.event()),
            EntryFormat.listOpenRows(item.proposal(), filter::matchesChange));
      }
    }
    cursor = page.nextCursor();
    return page.hasMore();
  }

  private void printEvent(String event, List<ObjectNode> rows) {
    if (eventCount++ < maxCount) {
      for (ObjectNode row : rows) {
        printRow(
            cursor == null
                ? row
                : Output.createObject()
                    .put("event", event)
                    .put("cursor", cursor.withEntryIndex(nextIndex).toString())
                    .setAll(row));
      }
    }
  }

  /** With --json the rows form one array, with one element per line. */
  private void printRow(ObjectNode row) {
    if (output.isJson()) {
      output.printJson((printedCount == 0 ? "[" : ",") + row);
    } else {
      output
          .getStdout()
          .println(
              Output.escapeControlCharacters(
                  row.propertyStream()
                      .filter(field -> !field.getValue().isNull())
                      .map(field -> field.getKey() + "=" + field.getValue().asText())
                      .collect(Collectors.joining(" "))));
    }
    printedCount++;
  }
}
