package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Times;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lists the values that a key has had. */
@Command(
    name = "history",
    description = "List the decisions that set a key, oldest first, and when each is in force.")
public final class HistoryCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private KeyOptions keyOptions;
  @Mixin private PageOptions pageOptions;

  @Override
  public Integer call() throws IOException {
    try (ClientSession session = new ClientSession(connection)) {
      session.checkType(keyOptions.type);
      return pageOptions.printEntries(
          session,
          new EntryQuery(0, 1, false, null, keyOptions.type, keyOptions.key, Outcome.PASSED),
          output,
          rows -> addStatuses(session, rows));
    }
  }

  /** A proposal sets a key once, so each entry has one row. */
  private List<List<ObjectNode>> addStatuses(
      ClientSession session, List<List<ObjectNode>> rowsByEntry) {
    NavigableMap<Long, ObjectNode> rowsByIndex = new TreeMap<>();
    rowsByEntry.forEach(
        rows -> rowsByIndex.put(rows.getFirst().get("ledger_index").longValue(), rows.getFirst()));
    try {
      for (long endIndex = rowsByIndex.isEmpty() ? 0 : rowsByIndex.lastKey() + 1;
          !rowsByIndex.headMap(endIndex).isEmpty(); ) {
        KeyHistory page =
            ClientSession.await(
                session
                    .getClient()
                    .getHistory(
                        keyOptions.type,
                        keyOptions.key,
                        endIndex,
                        rowsByIndex.headMap(endIndex).size(),
                        session.getRemainingTime()));
        for (KeyHistory.Version version : page.versions()) {
          Optional.ofNullable(rowsByIndex.get(version.ledgerIndex()))
              .ifPresent(row -> addStatus(row, version));
        }
        endIndex = Math.min(endIndex - 1, Objects.requireNonNullElse(page.nextIndex(), 0L));
      }
    } catch (ApiException e) {
      Schedules.reportMissingRoute(e, output);
    }
    return rowsByEntry;
  }

  /** The value and the rationale stay last, because they can be long. */
  private static void addStatus(ObjectNode row, KeyHistory.Version version) {
    ObjectNode lastFields = row.deepCopy().retain("type", "key", "value", "rationale");
    Long endMs = version.status() == KeyHistory.Status.CANCELLED ? null : version.endMs();
    row.remove(List.of("type", "key", "value", "rationale"))
        .put("status", Json.toName(version.status()))
        .put("until", endMs == null ? null : Times.formatTime(endMs))
        .setAll(lastFields);
  }
}
