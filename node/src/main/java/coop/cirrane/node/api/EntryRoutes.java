package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The routes that list entries. */
final class EntryRoutes {

  private static final int EVENTS_PER_WRITE = 256;
  private static final ImmutableSet<String> ID_PREFIX_PARAMETERS =
      ImmutableSet.of("id_prefix", "limit", "known_epoch", "ballots");

  /** Reading the ballots of an entry costs several times as much as the entry. */
  private static final int MAX_PAGE_SIZE_WITH_BALLOTS = ApiLimits.MIN_PAGE_INDEX_COUNT;

  private static final long HEARTBEAT_INTERVAL_MS = 10_000;

  private final LedgerArchive archive;
  private final LedgerGateway gateway;
  private final LedgerMonitor monitor;
  private final FilterValidator filters;

  EntryRoutes(
      LedgerArchive archive,
      LedgerGateway gateway,
      LedgerMonitor monitor,
      FilterValidator filters) {
    this.filters = filters;
    this.archive = archive;
    this.gateway = gateway;
    this.monitor = monitor;
  }

  void register(Router router) {
    router.addPublicRoute(
        "GET",
        "/v1/entries",
        request -> listEntries(request, parseFilter(request)),
        "from",
        "limit",
        "wait_ms",
        "known_epoch",
        "kind",
        "member_id",
        "type",
        "key",
        "key_prefix",
        "outcome",
        "before",
        "since_ms",
        "until_ms",
        "ballots",
        "id_prefix",
        ReadPoints.PARAMETER);
    router.addPublicRoute(
        "GET",
        "/v1/evidence",
        request -> listEntries(request, EntryFilter.OFFENSES),
        "from",
        "limit",
        "wait_ms",
        "known_epoch",
        "before",
        "since_ms",
        "until_ms",
        ReadPoints.PARAMETER);
    router.addPublicRoute(
        "GET",
        "/v1/events",
        this::streamEvents,
        "events",
        "after",
        "deadline_warning_ms",
        "from",
        "kind",
        "member_id",
        "type",
        "key",
        "key_prefix",
        "outcome",
        "since_ms",
        "until_ms");
  }

  private EntryFilter parseFilter(ApiRequest request) throws InterruptedException {
    filters.checkNames(request);
    return new EntryFilter(
        request.findEnum("kind", EntryFilter.Kind.values()).orElse(null),
        request.findText("member_id").orElse(null),
        request.findText("type").orElse(null),
        request.findText("key").orElse(null),
        request.findEnum("outcome", Outcome.values()).orElse(null),
        request.findText("key_prefix").orElse(""));
  }

  static TimeRange parsePeriod(ApiRequest request) {
    return new TimeRange(
        request.getIndex("since_ms", 0), request.getIndex("until_ms", Long.MAX_VALUE));
  }

  private ApiResponse listEntries(ApiRequest request, EntryFilter filter)
      throws InterruptedException {
    long fromIndex = request.getIndex("from", 0);
    long beforeIndex = request.getIndex("before", -1);
    TimeRange period = parsePeriod(request);
    long knownEpoch = request.getKnownEpoch();
    boolean hasBallots = request.getBoolean("ballots");
    int pageSize =
        Math.min(
            request.getPageSize(),
            hasBallots ? MAX_PAGE_SIZE_WITH_BALLOTS : ApiLimits.MAX_PAGE_SIZE);
    Optional<String> idPrefix = request.findText("id_prefix");
    if (idPrefix.isPresent()) {
      checkArgument(
          idPrefix.get().matches("[0-9a-f]{8,64}"),
          "id_prefix must be 8 to 64 lowercase hex digits");
      checkArgument(
          ID_PREFIX_PARAMETERS.containsAll(request.queryParameters().keySet()),
          "id_prefix allows only the parameters %s",
          ID_PREFIX_PARAMETERS);
      gateway.awaitBarrier();
      return gateway.runQuery(
          request,
          () -> {
            List<EntryDetails> decisions =
                archive.findDecisions(idPrefix.get(), pageSize).stream()
                    .filter(filter::matches)
                    .toList();
            return request.createProofResponse(
                createList(
                    archive,
                    new EntryPage(decisions, OptionalLong.empty()),
                    knownEpoch,
                    hasBallots));
          });
    }
    if (request.findText(ReadPoints.PARAMETER).isPresent()) {
      checkArgument(request.getWaitMs() == 0, "at_height excludes wait_ms");
      ReadPoint point = new ReadPoints(archive, gateway).awaitPoint(request);
      return gateway.runQuery(
          request,
          () -> {
            EntryPage page =
                searchPeriod(filter, period, fromIndex, beforeIndex, pageSize, point.ledgerSize());
            return ApiResponse.createJson(
                new EntryList(
                    proveEntries(archive, page.entries(), point, hasBallots),
                    getNextIndex(page),
                    null));
          });
    }
    Supplier<EntryPage> search =
        () ->
            searchPeriod(filter, period, fromIndex, beforeIndex, pageSize, archive.getLedgerSize());
    awaitEntry(request, fromIndex, request.getWaitMs());
    // The last page is read again after the barrier, so that a waiting request holds no entries.
    Optional<ApiResponse> innerPage =
        beforeIndex > archive.getLedgerSize()
            ? Optional.empty()
            : gateway.runQuery(
                request,
                () ->
                    Optional.of(search.get())
                        .filter(page -> beforeIndex >= 0 || page.nextIndex().isPresent())
                        .map(
                            page ->
                                request.createProofResponse(
                                    createList(archive, page, knownEpoch, hasBallots))));
    if (innerPage.isPresent()) {
      return innerPage.get();
    }
    gateway.awaitBarrier();
    return gateway.runQuery(
        request,
        () ->
            request.createProofResponse(createList(archive, search.get(), knownEpoch, hasBallots)));
  }

  /**
   * A {@code beforeIndex} of -1 selects the first matches, and any other the last ones before it.
   */
  private EntryPage searchPeriod(
      EntryFilter filter,
      TimeRange period,
      long fromIndex,
      long beforeIndex,
      int maxCount,
      long ledgerSize) {
    long endIndex =
        period.untilMs() == Long.MAX_VALUE
            ? ledgerSize
            : Math.min(ledgerSize, archive.findFirstIndexAt(period.untilMs()));
    long startIndex =
        period.sinceMs() == 0
            ? fromIndex
            : Math.max(fromIndex, archive.findFirstIndexAt(period.sinceMs()));
    if (startIndex >= endIndex) {
      return new EntryPage(List.of(), OptionalLong.empty());
    }
    return beforeIndex < 0
        ? archive.listEntries(filter, startIndex, endIndex, maxCount)
        : archive.listLastEntries(filter, startIndex, Math.min(beforeIndex, endIndex), maxCount);
  }

  private EntryPage searchEntries(EntryFilter filter, long fromIndex, int maxCount) {
    return fromIndex >= archive.getLedgerSize()
        ? new EntryPage(List.of(), OptionalLong.empty())
        : archive.listEntries(filter, fromIndex, maxCount);
  }

  private static @Nullable Long getNextIndex(EntryPage page) {
    return page.nextIndex().isPresent() ? page.nextIndex().getAsLong() : null;
  }

  static EntryList createList(
      LedgerArchive archive, EntryPage page, long knownEpoch, boolean hasBallots) {
    if (page.entries().isEmpty()) {
      return new EntryList(List.of(), getNextIndex(page), null);
    }
    Head head = archive.findLatestHead().orElseThrow();
    return new EntryList(
        proveEntries(archive, page.entries(), ReadPoint.create(head.header()), hasBallots),
        getNextIndex(page),
        new HeadProof(
            head, LedgerRoutes.readTransitions(archive, knownEpoch, head.header().epoch())));
  }

  private static List<ProvenEntry> proveEntries(
      LedgerArchive archive, List<EntryDetails> entries, ReadPoint point, boolean hasBallots) {
    Map<Long, EntryBallots> ballotsByIndex =
        hasBallots
            ? archive.readBallots(Lists.transform(entries, EntryDetails::entry), point.height())
            : Map.of();
    // The hash chain proves an entry whose successor is listed.
    List<Long> indexes = Lists.transform(entries, details -> details.entry().index());
    List<Long> unlinkedIndexes =
        IntStream.range(0, indexes.size())
            .filter(
                offset ->
                    offset + 1 == indexes.size()
                        || indexes.get(offset + 1) != indexes.get(offset) + 1)
            .mapToObj(indexes::get)
            .toList();
    List<List<Digest>> paths = archive.proveInclusions(unlinkedIndexes, point.ledgerSize());
    List<ProvenEntry> proven = new ArrayList<>();
    int pathIndex = 0;
    for (EntryDetails details : entries) {
      long ledgerIndex = details.entry().index();
      proven.add(
          toProvenEntry(
              details,
              unlinkedIndexes.get(pathIndex) == ledgerIndex ? paths.get(pathIndex++) : null,
              ballotsByIndex.get(ledgerIndex)));
    }
    return proven;
  }

  private static ProvenEntry toProvenEntry(
      EntryDetails details, @Nullable List<Digest> inclusionPath, @Nullable EntryBallots ballots) {
    return new ProvenEntry(
        details.entry(),
        details.proposal().orElse(null),
        details.evidence().orElse(null),
        inclusionPath,
        ballots);
  }

  private ApiResponse streamEvents(ApiRequest request) throws InterruptedException {
    if (request.findText("events").isPresent()) {
      return new NotificationRoutes(archive, gateway, filters).streamNotifications(request);
    }
    checkArgument(
        request.findText("after").isEmpty() && request.findText("deadline_warning_ms").isEmpty(),
        "after and deadline_warning_ms require the parameter events");
    String lastEventId = request.headers().get("last-event-id");
    long fromIndex =
        lastEventId == null
            ? request.getIndex("from", -1)
            : ApiRequest.parseInteger("Last-Event-ID", lastEventId, -1, Limits.MAX_JSON_INTEGER)
                + 1;
    EntryFilter filter = parseFilter(request);
    TimeRange period = parsePeriod(request);
    String preamble = "";
    if (fromIndex < 0) {
      gateway.awaitBarrier();
      fromIndex = archive.getLedgerSize();
      // An ID without data is no event, but a client that reconnects resumes after it.
      preamble = "id: " + (fromIndex - 1) + "\n\n";
    }
    AtomicLong nextIndex = new AtomicLong(fromIndex);
    return new ApiResponse.EventStream(
        preamble, () -> awaitEvents(request, nextIndex, filter, period));
  }

  /** A quiet stream says nothing about the end of the ledger, so it needs no read barrier. */
  private String awaitEvents(
      ApiRequest request, AtomicLong nextIndex, EntryFilter filter, TimeRange period)
      throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (long waitMs = HEARTBEAT_INTERVAL_MS;
        waitMs > 0;
        waitMs = HEARTBEAT_INTERVAL_MS - stopwatch.elapsed().toMillis()) {
      awaitEntry(request, nextIndex.get(), waitMs);
      String text = gateway.getQueries().run(request, () -> readEvents(nextIndex, filter, period));
      if (!text.isEmpty()) {
        return text;
      }
    }
    return ":\n\n";
  }

  private void awaitEntry(ApiRequest request, long ledgerIndex, long waitMs)
      throws InterruptedException {
    request.cancellation().await(() -> monitor.awaitEntry(ledgerIndex, waitMs));
  }

  private String readEvents(AtomicLong nextIndex, EntryFilter filter, TimeRange period) {
    long ledgerSize = archive.getLedgerSize();
    EntryPage page = searchEntries(filter, nextIndex.get(), EVENTS_PER_WRITE);
    StringBuilder text = new StringBuilder();
    for (EntryDetails details : page.entries()) {
      nextIndex.set(details.entry().index() + 1);
      if (!period.contains(details.entry().timestampMs())) {
        continue;
      }
      text.append("id: ")
          .append(details.entry().index())
          .append("\nevent: entry\ndata: ")
          .append(
              new String(Json.toBytes(toProvenEntry(details, null, null)), StandardCharsets.UTF_8))
          .append("\n\n");
    }
    nextIndex.accumulateAndGet(page.nextIndex().orElse(ledgerSize), Math::max);
    return text.toString();
  }
}
