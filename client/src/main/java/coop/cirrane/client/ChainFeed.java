package coop.cirrane.client;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSet;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.Urls;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.SegmentVerifier;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The heads and the final blocks of one node, for a caller that keeps its own copy of the chain and
 * compares branches. A call makes one attempt. Heads and blocks need no read barrier. Thread-safe.
 */
public final class ChainFeed implements AutoCloseable {
  private static final ImmutableSet<String> LAGGING_PHASES =
      ImmutableSet.of("recovering", "catching_up");

  private final RequestExecutor requests;
  private final SegmentVerifier segmentVerifier =
      new SegmentVerifier(NativeSignatureScheme.INSTANCE);

  /**
   * What a source says of itself.
   *
   * @param confirmationAge how long ago a node confirmed that it is current; 0 for a node itself
   * @param timeMs its time, unless it is of an earlier release
   * @param receiveTimeNs by {@link System#nanoTime}
   */
  public record Report(Duration confirmationAge, OptionalLong timeMs, long receiveTimeNs) {}

  public ChainFeed(ClientContext context, URI node) {
    Urls.checkServerUrl("a node's URL", node);
    requests = new RequestExecutor(context, context.selectEventLoop(), List.of(node));
  }

  /** Returns whether a node that has later blocks would have sent more than {@code segment}. */
  public static boolean isShort(ChainSegment segment) {
    return SegmentFetch.isShort(segment.blocks());
  }

  /** Returns the node's last head, with the transitions that {@code verifier} lacked. */
  public CompletableFuture<HeadResponse> getLastHead(ReceiptVerifier verifier, Duration timeout) {
    RequestTarget target =
        new RequestTarget("/v1/head")
            .add("allow_stale", true)
            .add("known_epoch", verifier.getLatestEpoch().number());
    return requests.execute(
        new Query<>(
            _ -> target.toGet(),
            Duration.ZERO,
            body ->
                AnswerVerifier.verifyFinalization(
                    TransitionFetch.parseAnswer(body, HeadResponse.class), verifier),
            RefusalRule.SINGLE_ATTEMPT),
        timeout);
  }

  /**
   * Returns final blocks from {@code fromHeight} on, or none if the node gets none within {@code
   * wait}.
   *
   * @param epoch the epoch of the block at {@code fromHeight}
   */
  public CompletableFuture<Optional<ChainSegment>> awaitBlocks(
      long fromHeight, Epoch epoch, Duration wait, Duration timeout) {
    checkArgument(wait.toMillis() > 0, "wait must be at least 1 ms, got %s", wait);
    RequestTarget target =
        new RequestTarget("/v1/blocks")
            .add("from_height", fromHeight)
            .add("wait_ms", wait.toMillis());
    SegmentFetch fetch = new SegmentFetch(segmentVerifier, fromHeight, epoch);
    Query.PageCheck<Optional<ChainSegment>> verifyFinality =
        (segment, fetchBody) ->
            segment.isEmpty()
                ? CompletableFuture.completedFuture(segment)
                : fetch.verifyFinality(segment.get(), fetchBody).thenApply(Optional::of);
    return requests.execute(
        new Query<Optional<ChainSegment>>(
                _ -> target.toGet(),
                wait,
                body ->
                    body.length == 0
                        ? Optional.empty()
                        : Optional.of(AnswerVerifier.decodeBlocks(body, fromHeight)),
                RefusalRule.SINGLE_ATTEMPT)
            .withPageCheck(() -> verifyFinality),
        timeout);
  }

  /**
   * Returns the source's report, which no proof covers. It fails if the source is behind. With
   * {@code runsBarrier}, a node must also reach a commit quorum.
   */
  public CompletableFuture<Report> checkCurrent(
      boolean runsBarrier, long knownEpoch, Duration timeout) {
    CompletableFuture<Report> phaseCheck =
        requests.execute(
            new Query<>(
                _ -> new RequestTarget("/v1/health").toGet(),
                Duration.ZERO,
                body -> parseReport(Json.parse(body, JsonNode.class)),
                RefusalRule.SINGLE_ATTEMPT),
            timeout);
    return runsBarrier
        ? phaseCheck.thenCompose(
            report ->
                requestBarrierHead(new RequestTarget("/v1/head"), knownEpoch, timeout)
                    .thenApply(_ -> report))
        : phaseCheck;
  }

  private static Report parseReport(JsonNode health) {
    long timeMs = health.path("time_ms").asLong();
    return new Report(
        parseConfirmationAge(health),
        timeMs > 0 && timeMs <= Limits.MAX_JSON_INTEGER
            ? OptionalLong.of(timeMs)
            : OptionalLong.empty(),
        System.nanoTime());
  }

  private static Duration parseConfirmationAge(JsonNode health) {
    String phase = health.path("phase").asText();
    check(!LAGGING_PHASES.contains(phase), "it is not current; its phase is %s", phase);
    if (!phase.equals("mirroring")) {
      return Duration.ZERO;
    }
    JsonNode ageMs = health.path("confirmation_age_ms");
    check(
        ageMs.isInt() && ageMs.intValue() >= 0,
        "this mirror does not report when a node last confirmed it; upgrade it");
    return Duration.ofMillis(Math.max(1, ageMs.intValue()));
  }

  /**
   * Makes the node ask for an empty block if its head is older than half of {@code maxAge}. This
   * call runs a barrier.
   */
  public CompletableFuture<Boolean> requestRecentHead(
      Duration maxAge, long knownEpoch, Duration timeout) {
    RequestTarget target = new RequestTarget("/v1/head").add("max_age_ms", maxAge.toMillis());
    return requestBarrierHead(target, knownEpoch, timeout);
  }

  private CompletableFuture<Boolean> requestBarrierHead(
      RequestTarget target, long knownEpoch, Duration timeout) {
    target.add("known_epoch", knownEpoch);
    return requests.execute(
        new Query<>(_ -> target.toGet(), timeout, _ -> true, RefusalRule.SINGLE_ATTEMPT), timeout);
  }

  @Override
  public void close() {
    requests.close();
  }
}
