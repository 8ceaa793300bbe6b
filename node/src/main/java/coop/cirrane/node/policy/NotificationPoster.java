package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.api.NodeAccess;
import coop.cirrane.node.api.NotificationReader;
import coop.cirrane.node.api.QueryRunner;
import coop.cirrane.node.api.ReplicaGateway;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.policy.rules.NotificationSettings;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.WebhookEndpoint;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the notifications that the policy selects to its URL, in order and at least once: the
 * cursor on disk passes an event only after a response with status 2xx. It has a thread of the
 * lowest priority, which reads the history, and no queue.
 */
public final class NotificationPoster implements AutoCloseable {
  static final String CURSOR_FILE_NAME = "notification-cursor";
  private static final String START_TIME_FILE_NAME = "notification-start-time";

  private static final Logger LOG = LoggerFactory.getLogger(NotificationPoster.class);
  private static final long POLL_INTERVAL_MS = 1_000;
  private static final long MAX_RETRY_DELAY_MS = 16_000;

  /** The default limit of nginx. A request with one event may be larger. */
  private static final int MAX_BODY_BYTES = 1 << 20;

  private static final int MIN_BODY_BYTES = 16 << 10;

  /** How far a leader's clock, which dates the blocks, may be behind this node's. */
  private static final long MAX_CLOCK_OFFSET_MS = 2_000;

  /** A restart reads again what the cursor has passed in this time without an event. */
  private static final long IDLE_SAVE_INTERVAL_MS = 60_000;

  private final NodeAccess node;
  private final PolicyEngine engine;
  private final ReplicaGateway gateway;
  private final InstantSource clock;
  private final Path cursorFile;
  private final Path startTimeFile;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread;
  private final Stopwatch timeSinceSave = Stopwatch.createStarted();
  private @Nullable Subscription subscription;
  private volatile @Nullable String error;
  private volatile Future<?> runningRequest = new CompletableFuture<>();

  private static final class Subscription {
    final NotificationSettings settings;
    final HttpPoster poster;
    NotificationCursor cursor;
    int maxBodyByteCount = MAX_BODY_BYTES;

    Subscription(NotificationSettings settings, HttpPoster poster, NotificationCursor cursor) {
      this.settings = settings;
      this.poster = poster;
      this.cursor = cursor;
    }
  }

  private record Body(
      int version, Digest ledgerId, String nodeId, List<Notification> notifications) {}

  @SuppressWarnings("ThreadPriorityCheck") // The launcher maps priorities to nice values.
  public NotificationPoster(
      NodeAccess node, PolicyEngine engine, ReplicaGateway gateway, InstantSource clock) {
    this.node = node;
    this.engine = engine;
    this.gateway = gateway;
    this.clock = clock;
    cursorFile = node.dataDirectory().resolve(CURSOR_FILE_NAME);
    startTimeFile = node.dataDirectory().resolve(START_TIME_FILE_NAME);
    thread =
        Thread.ofPlatform()
            .name("notifications")
            .priority(Thread.MIN_PRIORITY + 1)
            .daemon()
            .unstarted(this::postUntilClosed);
  }

  public void start(MeterRegistry registry) {
    Gauge.builder("cirrane.policy.notifications.failing", () -> error != null ? 1 : 0)
        .description("1 if the latest attempt to read or post notifications failed")
        .register(registry);
    thread.start();
  }

  private void postUntilClosed() {
    long delayMs = 0;
    while (closed.getCount() > 0) {
      try {
        delayMs = postNextPage() ? 0 : POLL_INTERVAL_MS;
        error = null;
      } catch (IOException | InterruptedException | RuntimeException e) {
        String cause =
            (e instanceof CompletionException ? Throwables.getRootCause(e) : e).toString();
        if (!cause.equals(error) && closed.getCount() > 0) {
          LOG.warn("Notifications are delayed, and are retried: {}", cause);
        }
        error = cause;
        delayMs = Math.clamp(2 * delayMs, POLL_INTERVAL_MS, MAX_RETRY_DELAY_MS);
      }
      var _ = Uninterruptibles.awaitUninterruptibly(closed, delayMs, TimeUnit.MILLISECONDS);
    }
    closeSubscription();
  }

  /** Returns whether more is ready. */
  private boolean postNextPage() throws IOException, InterruptedException {
    Subscription current = updateSubscription();
    if (current == null) {
      return false;
    }
    Notification.Page page =
        new NotificationReader(
                node.archive(), gateway, current.settings.selection(), current.cursor)
            .readConfirmedPage(QueryRunner.DIRECT);
    List<Notification> unsent = page.notifications();
    while (!unsent.isEmpty()) {
      List<Notification> sent = postFirstEvents(current, unsent);
      unsent = unsent.subList(sent.size(), unsent.size());
      if (!unsent.isEmpty()) {
        current.cursor = sent.getLast().cursor();
        saveCursor(current.cursor);
      }
    }
    current.cursor = page.nextCursor();
    if (!page.notifications().isEmpty()
        || timeSinceSave.elapsed().toMillis() >= IDLE_SAVE_INTERVAL_MS) {
      saveCursor(current.cursor);
    }
    return page.hasMore();
  }

  /** Posts as many of {@code events} as fit into one request, at least one, and returns them. */
  private List<Notification> postFirstEvents(Subscription current, List<Notification> events)
      throws IOException {
    int byteCount = encodeBody(List.of()).length;
    int count = 0;
    for (; count < events.size(); count++) {
      byteCount += Json.toBytes(events.get(count)).length + ",".length();
      if (count > 0 && byteCount > current.maxBodyByteCount) {
        break;
      }
    }
    byte[] body = encodeBody(events.subList(0, count));
    int grownByteCount = current.maxBodyByteCount + current.maxBodyByteCount / 8;
    // If this request fails, the cause may be the receiver's limit on its size or its duration.
    current.maxBodyByteCount = Math.clamp(body.length / 2, MIN_BODY_BYTES, MAX_BODY_BYTES);
    postBody(current, body);
    current.maxBodyByteCount = Math.min(grownByteCount, MAX_BODY_BYTES);
    return events.subList(0, count);
  }

  private byte[] encodeBody(List<Notification> events) {
    return Json.toBytes(new Body(1, node.genesis().ledgerId(), node.nodeId(), events));
  }

  private void postBody(Subscription current, byte[] body) throws IOException {
    WebhookEndpoint endpoint = current.settings.endpoint();
    CompletableFuture<HttpPoster.Response> response =
        current.poster.post(body, true, endpoint.readToken(), endpoint.timeoutMs());
    runningRequest = response;
    checkState(closed.getCount() > 0, "the node is stopping");
    int status = response.join().status();
    if (status / 100 != 2) {
      throw new IOException("expected an HTTP status of 2xx, got " + status);
    }
  }

  /** An invalid file keeps the cursor, and a valid one without the section removes it. */
  private @Nullable Subscription updateSubscription() throws IOException {
    RuleSet rules = engine.getRules();
    NotificationSettings settings = rules.findNotifications().orElse(null);
    if (subscription != null && subscription.settings.equals(settings)) {
      return subscription;
    }
    closeSubscription();
    if (settings != null) {
      NotificationCursor cursor = loadCursor().withNextDeadline(0);
      WebhookEndpoint endpoint = settings.endpoint();
      subscription =
          new Subscription(
              settings,
              new HttpPoster(engine.getEventLoop(), endpoint.url(), endpoint.caFile()),
              cursor);
    } else if (rules.findLoadError().isEmpty()) {
      Files.deleteIfExists(startTimeFile);
      Files.deleteIfExists(cursorFile);
    }
    return subscription;
  }

  /**
   * The first cursor needs a read barrier, which fails until the node has caught up. So the time at
   * which the subscription began is stored first, and the cursor is derived from that time.
   */
  private NotificationCursor loadCursor() throws IOException {
    if (Files.notExists(cursorFile)) {
      if (Files.notExists(startTimeFile)) {
        DurableFiles.replace(
            startTimeFile, (clock.millis() + "\n").getBytes(StandardCharsets.UTF_8));
      }
      long startTimeMs = readPosition(startTimeFile, Long::parseLong);
      saveCursor(
          NotificationReader.createCursor(
              node.archive(), gateway, startTimeMs - MAX_CLOCK_OFFSET_MS));
    }
    Files.deleteIfExists(startTimeFile);
    return readPosition(cursorFile, NotificationCursor::parse);
  }

  private static <T> T readPosition(Path file, Function<String, T> parse) throws IOException {
    try {
      return parse.apply(Files.readString(file).strip());
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " holds no cursor; delete it to continue from the present", e);
    }
  }

  private void saveCursor(NotificationCursor cursor) throws IOException {
    DurableFiles.replace(cursorFile, (cursor + "\n").getBytes(StandardCharsets.UTF_8));
    timeSinceSave.reset().start();
  }

  private void closeSubscription() {
    if (subscription != null) {
      subscription.poster.close();
      subscription = null;
    }
  }

  /** Waits for a running read. An interrupt would close the files that it uses. */
  @Override
  public void close() {
    closed.countDown();
    runningRequest.cancel(false);
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
