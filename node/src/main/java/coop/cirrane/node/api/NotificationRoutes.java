package coop.cirrane.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableList;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.Notification.Event;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/** Serves notifications as pages, and as the events of {@code /v1/events}. */
record NotificationRoutes(LedgerArchive archive, LedgerGateway gateway, FilterValidator filters) {
  private static final ImmutableList<String> PARAMETERS =
      ImmutableList.of("events", "after", "type", "key_prefix", "deadline_warning_ms");
  private static final long POLL_INTERVAL_MS = 250;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);

  void register(Router router) {
    router.addPublicRoute(
        "GET", "/v1/notifications", this::listNotifications, PARAMETERS.toArray(String[]::new));
  }

  static Notification.Selection parseSelection(ApiRequest request) {
    return new Notification.Selection(
        request
            .findText("events")
            .map(
                text ->
                    Splitter.on(',')
                        .splitToStream(text)
                        .map(Event::parse)
                        .collect(Collectors.toSet()))
            .orElse(EnumSet.allOf(Event.class)),
        request.findText("type").map(Set::of).orElse(Set.of()),
        request.findText("key_prefix").orElse(""),
        request.getIndex(
            "deadline_warning_ms", Notification.Selection.DEFAULT_DEADLINE_WARNING_MS));
  }

  private NotificationCursor findStart(ApiRequest request) throws InterruptedException {
    filters.checkNames(request);
    return Optional.ofNullable(request.headers().get("last-event-id"))
        .or(() -> request.findText("after"))
        .map(NotificationCursor::parse)
        .orElseGet(() -> NotificationReader.createCursor(gateway));
  }

  private NotificationReader createReader(ApiRequest request, NotificationCursor cursor) {
    return new NotificationReader(archive, gateway, parseSelection(request), cursor);
  }

  /**
   * Without {@code after} the page has only a cursor. After the barrier, a page without {@code
   * has_more} shows that nothing else has happened.
   */
  private ApiResponse listNotifications(ApiRequest request) throws InterruptedException {
    var _ = parseSelection(request);
    NotificationCursor cursor = findStart(request);
    if (request.findText("after").isEmpty()) {
      return ApiResponse.createJson(new Notification.Page(List.of(), cursor, true));
    }
    gateway.awaitBarrier();
    Notification.Page page =
        createReader(request, cursor).readConfirmedPage(QueryRunner.forRequest(gateway, request));
    return gateway.runQuery(request, () -> ApiResponse.createJson(page));
  }

  ApiResponse streamNotifications(ApiRequest request) throws InterruptedException {
    Router.checkQuery(request.queryParameters(), PARAMETERS);
    var _ = parseSelection(request);
    var cursor = new AtomicReference<>(findStart(request));
    return new ApiResponse.EventStream(
        formatId(requireNonNull(cursor.get())), () -> awaitEvents(request, cursor));
  }

  /** An ID without data is no event, but a client that reconnects resumes after it. */
  private static String formatId(NotificationCursor cursor) {
    return "id: " + cursor + "\n\n";
  }

  private String awaitEvents(ApiRequest request, AtomicReference<NotificationCursor> cursor)
      throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      Notification.Page page =
          createReader(request, requireNonNull(cursor.get()))
              .readConfirmedPage(QueryRunner.forRequest(gateway, request));
      cursor.set(page.nextCursor());
      if (!page.notifications().isEmpty()) {
        return gateway.runQuery(request, () -> formatEvents(page));
      }
      if (stopwatch.elapsed().compareTo(HEARTBEAT_INTERVAL) >= 0) {
        return formatId(page.nextCursor());
      }
      request
          .cancellation()
          .await(
              () -> {
                Thread.sleep(page.hasMore() ? 0 : POLL_INTERVAL_MS);
                return true;
              });
    }
  }

  private static String formatEvents(Notification.Page page) {
    StringBuilder text = new StringBuilder();
    for (Notification notification : page.notifications()) {
      text.append("id: ")
          .append(notification.cursor())
          .append("\nevent: ")
          .append(Json.toName(notification.event()))
          .append("\ndata: ")
          .append(new String(Json.toBytes(notification), StandardCharsets.UTF_8))
          .append("\n\n");
    }
    return text.toString();
  }
}
