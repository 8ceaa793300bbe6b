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
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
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
          createQuery(),
          output,
          (rows, hasNewestMatch) -> addStatuses(session, rows, hasNewestMatch));
    }
  }

  private EntryQuery createQuery() {
    return new EntryQuery(0, 1, false, null, keyOptions.type, keyOptions.key, Outcome.PASSED);
  }

  /** A proposal sets a key once, so each entry has one row. */
  private void addStatuses(
      ClientSession session, List<List<ObjectNode>> rowsByEntry, boolean hasNewestMatch) {
    NavigableMap<Long, ObjectNode> rowsByIndex = new TreeMap<>();
    rowsByEntry.forEach(
        rows -> rowsByIndex.put(rows.getFirst().get("ledger_index").longValue(), rows.getFirst()));
    try {
      List<KeyHistory.Version> versions = fetchVersions(session, rowsByIndex.navigableKeySet());
      // Other keys can override a governance value, so only the node knows its status.
      if (hasNewestMatch
          && !versions.isEmpty()
          && !ProposalType.isGovernance(keyOptions.type, RulesVersion.LATEST)) {
        versions = excludeLaterCommits(session, versions);
      }
      for (KeyHistory.Version version : versions) {
        Optional.ofNullable(rowsByIndex.get(version.ledgerIndex()))
            .ifPresent(row -> addStatus(row, version));
      }
    } catch (ApiException e) {
      Schedules.reportMissingRoute(e, output);
    }
  }

  /** Returns the versions at {@code ledgerIndexes}, highest first. */
  private List<KeyHistory.Version> fetchVersions(
      ClientSession session, NavigableSet<Long> ledgerIndexes) {
    List<KeyHistory.Version> versions = new ArrayList<>();
    for (long endIndex = ledgerIndexes.isEmpty() ? 0 : ledgerIndexes.last() + 1;
        !ledgerIndexes.headSet(endIndex).isEmpty(); ) {
      KeyHistory page =
          ClientSession.await(
              session
                  .getClient()
                  .getHistory(
                      keyOptions.type,
                      keyOptions.key,
                      endIndex,
                      ledgerIndexes.headSet(endIndex).size(),
                      session.getRemainingTime()));
      versions.addAll(page.versions());
      endIndex = Math.min(endIndex - 1, Objects.requireNonNullElse(page.nextIndex(), 0L));
    }
    return versions;
  }

  /**
   * If a version passed after the entries were read, returns {@code versions} as they were just
   * before it.
   */
  private List<KeyHistory.Version> excludeLaterCommits(
      ClientSession session, List<KeyHistory.Version> versions) {
    if (versions.getFirst().endMs() == null) {
      return versions;
    }
    EntryQuery query =
        createQuery()
            .withPeriod(pageOptions.getPeriod())
            .withoutFirstBound()
            .withRange(versions.getFirst().ledgerIndex() + 1, 1);
    return session.call((client, timeout) -> client.listEntries(query, timeout)).entries().stream()
        .findFirst()
        .map(next -> computeStatuses(versions, next.entry().timestampMs()))
        .orElse(versions);
  }

  private static List<KeyHistory.Version> computeStatuses(
      List<KeyHistory.Version> versions, long timeMs) {
    List<KeyHistory.Version> results = new ArrayList<>();
    long endMs = Long.MAX_VALUE;
    for (KeyHistory.Version version : versions) {
      long startMs = version.startMs();
      results.add(
          version.withStatus(
              KeyHistory.Status.fromPeriod(startMs, endMs, startMs <= timeMs, endMs <= timeMs),
              results.isEmpty() ? null : endMs));
      endMs = Math.min(endMs, startMs);
    }
    return results;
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
