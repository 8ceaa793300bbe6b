package coop.cirrane.testbed.bench;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.api.NodeDiagnostics;
import coop.cirrane.core.json.Json;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.devnet.NodeProber;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Probes the diagnostics of a shard's nodes at a fixed interval, staggered over that interval. */
final class NodeMonitor implements AutoCloseable {
  /** A second, less the jitter of two probes. */
  private static final long MIN_RATE_INTERVAL_MS = 900;

  /** Twice the timeout of the node's read barrier. */
  private static final Duration QUORUM_CHECK_TIMEOUT = Duration.ofSeconds(6);

  private static final long FIRST_SCRAPE_LEAD_US = 250_000;

  /** All nodes answer a scrape at once, which would delay the last measured proposals. */
  private static final long LAST_SCRAPE_DELAY_US = 450_000;

  private final BenchSettings settings;
  private final RunClock clock;
  private final NodeProber prober;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Tracer> tracers;

  NodeMonitor(
      BenchSettings settings,
      RunClock clock,
      NodeProber prober,
      List<DevnetNode> nodes,
      Duration interval) {
    this.settings = settings;
    this.clock = clock;
    this.prober = prober;
    tracers = nodes.stream().map(node -> new Tracer(node)).toList();
    long intervalUs = interval.toNanos() / 1000;
    for (int index = 0; index < tracers.size(); index++) {
      long delayUs = Math.max(0, -clock.getTimeUs()) + intervalUs * index / tracers.size();
      timer.scheduleAtFixedRate(
          tracers.get(index)::startProbe, delayUs, intervalUs, TimeUnit.MICROSECONDS);
      Tracer tracer = tracers.get(index);
      // A node's first scrape loads classes, so it precedes the measured period if it can.
      scheduleScrape(
          tracer, settings.getMeasuredStartUs() - FIRST_SCRAPE_LEAD_US, tracer.firstScrape);
      scheduleScrape(tracer, settings.getMeasuredEndUs() + LAST_SCRAPE_DELAY_US, tracer.lastScrape);
    }
  }

  private void scheduleScrape(
      Tracer tracer, long timeUs, CompletableFuture<Optional<MetricSamples>> result) {
    HttpRequest request = HttpRequest.newBuilder(tracer.node.apiUrl().resolve("/metrics")).build();
    timer.schedule(
        () ->
            httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .orTimeout(NodeProber.PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(response -> MetricSamples.parse(clock.getTimeUs(), response.body()))
                .whenComplete((samples, _) -> result.complete(Optional.ofNullable(samples))),
        timeUs - clock.getTimeUs(),
        TimeUnit.MICROSECONDS);
  }

  private boolean isLoadOffered(long timeUs) {
    return timeUs < settings.warmupMs() * 1000 || settings.isMeasured(timeUs);
  }

  /** Completes with true if the node reports that less than a commit quorum has answered it. */
  private CompletableFuture<Boolean> checkIsCutOff(DevnetNode node) {
    HttpRequest request = HttpRequest.newBuilder(node.apiUrl().resolve("/v1/ready")).build();
    return httpClient
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        .orTimeout(QUORUM_CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(response -> Json.parse(response.body(), JsonNode.class))
        .thenApply(
            body ->
                body.findPath("reachable_weight").asLong()
                    < body.findPath("required_weight").asLong())
        .exceptionally(_ -> false);
  }

  /** Waits for the scrapes after the end of the measured period. */
  List<NodeTrace> getTraces() {
    tracers.forEach(tracer -> tracer.firstScrape.runAfterBoth(tracer.lastScrape, () -> {}).join());
    return tracers.stream().map(Tracer::getTrace).toList();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    httpClient.shutdownNow();
  }

  private final class Tracer {
    private final DevnetNode node;
    private final ProbeLog probes = new ProbeLog();
    private final CompletableFuture<Optional<MetricSamples>> firstScrape =
        new CompletableFuture<>();
    private final CompletableFuture<Optional<MetricSamples>> lastScrape = new CompletableFuture<>();
    private NodeTrace.Usage usage = NodeTrace.Usage.NONE;
    private @Nullable NodeDiagnostics previousAnswer;
    private long previousTimeMs;
    private boolean isProbePending;

    /** The bytes that the node had sent, by probe time, for about the last second. */
    private final NavigableMap<Long, Long> sentByteCounts = new TreeMap<>();

    Tracer(DevnetNode node) {
      this.node = node;
    }

    synchronized void startProbe() {
      if (!isProbePending) {
        isProbePending = true;
        prober
            .probeNode(node)
            .thenAccept(answer -> recordProbe(answer.filter(NodeProber::isReady).orElse(null)));
      }
    }

    private synchronized void recordProbe(@Nullable NodeDiagnostics answer) {
      long timeMs = clock.getTimeUs() / 1000;
      if (answer == null) {
        probes.addProbe(new NodeTrace.Probe(timeMs, NodeTrace.Probe.NOT_RUNNING, 0));
      } else {
        // A node that has committed nothing since its start reports no commit time.
        long commitTimeMs =
            answer.lastCommitTimeMs() == 0
                ? timeMs
                : answer.lastCommitTimeMs() - settings.startTimeMs();
        probes.addProbe(new NodeTrace.Probe(timeMs, answer.finalizedHeight(), commitTimeMs));
        // A restart resets the counters.
        if (previousAnswer != null
            && answer.cpuTimeMs() >= previousAnswer.cpuTimeMs()
            && settings.isMeasured(previousTimeMs * 1000)
            && settings.isMeasured(timeMs * 1000)) {
          usage =
              usage.addInterval(
                  timeMs - previousTimeMs,
                  previousAnswer,
                  answer,
                  updateSendingRate(timeMs, answer));
        }
      }
      previousAnswer = answer;
      previousTimeMs = timeMs;
      isProbePending = isLoadOffered(timeMs * 1000) && probes.isQuorumCheckDue();
      if (isProbePending) {
        checkIsCutOff(node).thenAccept(this::recordQuorumCheck);
      }
    }

    private synchronized void recordQuorumCheck(boolean isCutOff) {
      probes.applyQuorumCheck(isCutOff);
      isProbePending = false;
    }

    /** Returns the bytes per second since the newest probe that is about a second old, or 0. */
    private long updateSendingRate(long timeMs, NodeDiagnostics answer) {
      long byteCount = answer.peerBytesSent() + answer.apiBytesSent();
      sentByteCounts.put(timeMs, byteCount);
      Map.Entry<Long, Long> start = sentByteCounts.floorEntry(timeMs - MIN_RATE_INTERVAL_MS);
      if (start == null) {
        return 0;
      }
      sentByteCounts.headMap(start.getKey()).clear();
      return (byteCount - start.getValue()) * 1000 / (timeMs - start.getKey());
    }

    synchronized NodeTrace getTrace() {
      return new NodeTrace(
          node.nodeId(),
          probes.getProbes(),
          usage,
          firstScrape
              .join()
              .flatMap(first -> lastScrape.join().map(last -> last.computeFigures(first)))
              .orElse(Map.of()));
    }
  }
}
