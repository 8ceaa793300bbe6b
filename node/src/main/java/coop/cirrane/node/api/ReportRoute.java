package coop.cirrane.node.api;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.Participation;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.storage.QueryIndexes;
import java.util.List;

/** The route of a mirror that counts the decisions of a period. */
record ReportRoute(LedgerArchive archive, LedgerGateway gateway, QueryIndexes indexes) {
  /** Covers the ends of a period, and a minute of the peak that late ballots are still changing. */
  private static final int MAX_UNSTORED_ENTRY_COUNT = 262_144;

  /** Bounds the work of one query, so that other addresses get their turns. */
  private static final int STORED_PARTS_PER_QUERY = 256;

  void register(Router router) {
    router.addPublicRoute(
        "GET",
        "/v1/report",
        this::countDecisions,
        "from",
        "since_ms",
        "until_ms",
        ReadPoints.PARAMETER);
  }

  private ApiResponse countDecisions(ApiRequest request) throws InterruptedException {
    long fromIndex = request.getIndex("from", 0);
    TimeRange period = EntryRoutes.parsePeriod(request);
    ReadPoint point = new ReadPoints(archive, gateway).awaitPoint(request);
    List<QueryIndexes.Part> parts =
        gateway.runQuery(
            request,
            () ->
                indexes.listParts(
                    Math.max(fromIndex, archive.findFirstIndexAt(period.sinceMs())),
                    Math.min(point.ledgerSize(), archive.findFirstIndexAt(period.untilMs())),
                    point.height()));
    List<QueryIndexes.Part> unstored = parts.stream().filter(part -> !part.isStored()).toList();
    long unstoredCount =
        unstored.stream().mapToLong(part -> part.endIndex() - part.firstIndex()).sum();
    if (unstoredCount > MAX_UNSTORED_ENTRY_COUNT) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "this mirror has no counts yet for %d entries of the period at height %d"
              .formatted(unstoredCount, point.height()));
    }
    Participation participation = new Participation();
    for (List<QueryIndexes.Part> group :
        Iterables.concat(
            Lists.partition(
                parts.stream().filter(QueryIndexes.Part::isStored).toList(),
                STORED_PARTS_PER_QUERY),
            Lists.partition(unstored, 1))) {
      gateway
          .runQuery(
              request,
              () -> group.stream().map(part -> indexes.countPart(part, point.height())).toList())
          .forEach(participation::addCounts);
    }
    return ApiResponse.createJson(participation.toCounts());
  }
}
