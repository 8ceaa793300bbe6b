package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Comparators;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.TrustOptions;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import java.io.IOException;
import java.time.Duration;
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

  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private TrustOptions trust;
  @Mixin private FilterOptions filterOptions;

  @Option(
      names = "--from",
      paramLabel = "INDEX",
      description = "The first ledger index (default: the end of the ledger).")
  private @Nullable Long fromIndex;

  @Option(names = "--count", paramLabel = "N", description = "End after N entries.")
  private long maxCount = Long.MAX_VALUE;

  @Option(names = "--duration", paramLabel = "DURATION", description = "End after this time.")
  private @Nullable Duration duration;

  private long printedCount;

  @Override
  public Integer call() throws IOException {
    checkArgument(maxCount >= 1, "--count must be >= 1, got %s", maxCount);
    checkArgument(fromIndex == null || fromIndex >= 0, "--from must be >= 0, got %s", fromIndex);
    try (ClientSession session = trust.openSession(connection)) {
      EntryQuery filter = filterOptions.toQuery(session);
      long nextIndex =
          fromIndex != null ? fromIndex : session.call(CirraneClient::getHead).ledgerSize();
      output.printProgress("Watching from ledger index " + nextIndex);
      int exitCode = followEntries(session, filter, nextIndex);
      if (output.isJson()) {
        output.getStdout().println(printedCount == 0 ? "[]" : "]");
      }
      return exitCode;
    }
  }

  private int followEntries(ClientSession session, EntryQuery filter, long firstIndex) {
    long startTimeNs = System.nanoTime();
    long nextIndex = firstIndex;
    long entryCount = 0;
    while (entryCount < maxCount && !output.getStdout().checkError()) {
      Duration wait =
          duration == null
              ? POLL_WAIT
              : Comparators.min(POLL_WAIT, duration.minusNanos(System.nanoTime() - startTimeNs));
      if (wait.isNegative()) {
        break;
      }
      try {
        EntryList list =
            ClientSession.await(
                session
                    .getClient()
                    .listEntries(
                        EntryQuery.forRange(nextIndex, ApiLimits.MAX_PAGE_SIZE),
                        wait,
                        session.getTimeout().plus(wait)));
        for (ProvenEntry item : list.entries()) {
          if (entryCount < maxCount && filter.matches(item)) {
            EntryFormat.listRows(item, filter).forEach(this::printRow);
            entryCount++;
          }
        }
        nextIndex += list.entries().size();
      } catch (ApiException e) {
        output.printProgress("cirrane: " + e.getMessage() + "; continue with --from " + nextIndex);
        return ExitCode.UNAVAILABLE;
      }
    }
    return ExitCode.SUCCESS;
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
