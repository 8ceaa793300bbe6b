package coop.cirrane.testbed.bench;

import com.google.common.base.Throwables;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.consensus.collect.WeightedSampler;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.Ed25519Signer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Offers one shard's load in an open loop: all arrival times are drawn in advance, and no answer
 * delays a later request.
 */
final class LoadGenerator {
  /** Bounds the generator's memory. A request beyond it fails at once. */
  private static final int MAX_PENDING_COUNT = 500_000;

  /** One sender thread signs this many proposals per second in about a fifth of a core. */
  private static final int RATE_PER_SENDER = 5_000;

  /** Arrivals that are closer than this share a wake-up. The wait counts as latency. */
  private static final long MIN_SLEEP_US = 500;

  private static final long OUTAGE_MARGIN_MS = 1_000;
  private static final int MAX_DRAW_COUNT = 64;

  private static final int MAX_REPORTED_ERROR_KIND_COUNT = 16;
  private static final Pattern WORD_WITH_DIGIT = Pattern.compile("\\w*\\d\\w*");

  /** How long after its timeout a request that the client has not completed counts as failed. */
  private static final Duration COMPLETION_MARGIN = Duration.ofSeconds(5);

  /** A node that this shard submits to, as its member. */
  record Submitter(
      String nodeId, MemberInfo member, Ed25519Signer signer, CirraneClient client, double share) {}

  private final BenchSettings settings;
  private final List<Submitter> submitters;
  private final Outages avoidedOutages;
  private final Duration timeout;
  private final Consumer<String> progress;
  private final Set<String> reportedErrorKinds = ConcurrentHashMap.newKeySet();
  private final Workload workload;
  private final WeightedSampler submitterSampler;
  private final SplittableRandom shardRandom;
  private final int senderCount;
  private final Samples proposals;
  private final Samples headReads;
  private final int[] schedulingDelaysUs;
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_COUNT);
  private final Map<Integer, WeightTable> weightsByEpoch = new ConcurrentHashMap<>();
  private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();
  private final AtomicLong confirmedLedgerSize = new AtomicLong();
  private final AtomicInteger latestEpoch = new AtomicInteger();
  private final LongAdder receiptCount = new LongAdder();
  private final RunClock clock;

  LoadGenerator(
      BenchSettings settings,
      RunClock clock,
      String shardName,
      Genesis genesis,
      List<Submitter> submitters,
      Outages avoidedOutages,
      Duration timeout,
      Consumer<String> progress) {
    this.progress = progress;
    this.avoidedOutages = avoidedOutages;
    this.settings = settings;
    this.clock = clock;
    this.submitters = submitters;
    this.timeout = timeout;
    workload = new Workload(settings, WeightTable.fromSnapshot(genesis.snapshot()));
    submitterSampler =
        WeightedSampler.fromShares(submitters.stream().mapToDouble(Submitter::share).toArray());
    shardRandom = new SplittableRandom(settings.seed() ^ (long) shardName.hashCode() << 32);
    weightsByEpoch.put(0, WeightTable.fromSnapshot(genesis.snapshot()));
    double share = submitters.stream().mapToDouble(Submitter::share).sum();
    int setSize = settings.proposalsPerSignature();
    senderCount = (int) (settings.rate() * share / RATE_PER_SENDER) + 1;
    long[] setTimesUs = workload.drawArrivalTimesUs(settings.rate() * share / setSize, shardRandom);
    proposals =
        Samples.allocate(
            IntStream.range(0, setTimesUs.length * setSize)
                .mapToLong(index -> setTimesUs[index / setSize])
                .toArray());
    headReads =
        Samples.allocate(workload.drawArrivalTimesUs(settings.headReadRate() * share, shardRandom));
    schedulingDelaysUs = new int[setTimesUs.length];
  }

  /** Returns when every request has an answer or has failed. */
  void run() throws InterruptedException, ExecutionException {
    List<Callable<Void>> senders = new ArrayList<>();
    for (int index = 0; index < senderCount; index++) {
      int firstSetIndex = index;
      SplittableRandom random = shardRandom.split();
      senders.add(
          () -> {
            sendProposals(firstSetIndex, random);
            return null;
          });
    }
    senders.add(
        () -> {
          sendHeadReads();
          return null;
        });
    try (ExecutorService threads =
        Executors.newCachedThreadPool(Thread.ofPlatform().name("bench-sender-", 0).factory())) {
      for (Future<Void> sender : threads.invokeAll(senders)) {
        sender.get();
      }
    }
    clock.sleepUntil(settings.getMeasuredEndUs());
    if (pendingPermits.tryAcquire(
        MAX_PENDING_COUNT, timeout.plus(COMPLETION_MARGIN).toMillis(), TimeUnit.MILLISECONDS)) {
      pendingPermits.release(MAX_PENDING_COUNT); // The progress line counts the missing permits.
    } else {
      errorCounts.put(
          "not_completed", (long) MAX_PENDING_COUNT - pendingPermits.availablePermits());
    }
  }

  private void sendProposals(int firstSetIndex, SplittableRandom random)
      throws InterruptedException {
    int setSize = settings.proposalsPerSignature();
    for (int setIndex = firstSetIndex;
        setIndex < schedulingDelaysUs.length;
        setIndex += senderCount) {
      int firstIndex = setIndex * setSize;
      long scheduledUs = proposals.scheduledUs()[firstIndex];
      long nowUs = clock.getTimeUs();
      if (nowUs < scheduledUs) {
        clock.sleepUntil(Math.max(scheduledUs, nowUs + MIN_SLEEP_US));
      }
      Submitter submitter = drawSubmitter(scheduledUs / 1000, random);
      List<Proposal> bodies = new ArrayList<>(setSize);
      for (int offset = 0; offset < setSize; offset++) {
        ProposalType type = Workload.drawType(random);
        proposals.thresholdPercents()[firstIndex + offset] = type.thresholdPercent();
        bodies.add(workload.drawProposal(submitter.member(), type, scheduledUs, random));
      }
      int index = firstIndex;
      for (SignedProposal proposal :
          SignedProposal.signAll(settings.ledgerId(), bodies, submitter.signer())) {
        submitProposal(submitter.client(), proposal, index++);
      }
      schedulingDelaysUs[setIndex] = Math.toIntExact(clock.getTimeUs() - scheduledUs);
    }
  }

  /** Prefers a node that has no avoided outage from {@code timeMs} until its receipt is due. */
  private Submitter drawSubmitter(long timeMs, SplittableRandom random) {
    for (int drawCount = 1; ; drawCount++) {
      Submitter submitter = submitters.get(submitterSampler.sample(random.nextLong()));
      if (drawCount == MAX_DRAW_COUNT
          || !avoidedOutages.hasSegment(
              timeMs,
              timeMs + OUTAGE_MARGIN_MS,
              segment -> segment.stoppedNodeIds().contains(submitter.nodeId()))) {
        return submitter;
      }
    }
  }

  private void submitProposal(CirraneClient client, SignedProposal proposal, int index) {
    proposals.proposalIdPrefixes()[index] = proposal.id().word0();
    proposals.epochs()[index] = latestEpoch.get();
    sendRequest(
        proposals,
        index,
        () ->
            client.propose(proposal, timeout).thenApply(receipt -> recordReceipt(index, receipt)));
  }

  private int recordReceipt(int index, VerifiedReceipt receipt) {
    int epoch = Math.toIntExact(receipt.snapshot().epoch());
    proposals.epochs()[index] = epoch;
    weightsByEpoch.computeIfAbsent(epoch, _ -> WeightTable.fromSnapshot(receipt.snapshot()));
    latestEpoch.accumulateAndGet(epoch, Math::max);
    confirmedLedgerSize.accumulateAndGet(receipt.entry().index() + 1, Math::max);
    receiptCount.increment();
    return receipt.outcome().ordinal();
  }

  private void sendHeadReads() throws InterruptedException {
    for (int index = 0; index < headReads.scheduledUs().length; index++) {
      clock.sleepUntil(headReads.scheduledUs()[index]);
      CirraneClient client =
          submitters.get(submitterSampler.sample(shardRandom.nextLong())).client();
      long minLedgerSize = confirmedLedgerSize.get();
      sendRequest(
          headReads,
          index,
          () ->
              client
                  .getHead(timeout)
                  .thenApply(
                      response ->
                          response.ledgerSize() >= minLedgerSize
                              ? Samples.CURRENT_HEAD
                              : Samples.STALE_HEAD));
    }
  }

  private void sendRequest(
      Samples samples, int index, Supplier<CompletableFuture<Integer>> request) {
    if (!pendingPermits.tryAcquire()) {
      recordFailure(samples, index, Samples.FAILED, "generator_limit");
      return;
    }
    request
        .get()
        .whenComplete(
            (result, error) -> {
              try {
                if (error == null) {
                  samples.storeResult(index, result, clock.getTimeUs());
                } else {
                  recordError(samples, index, Throwables.getRootCause(error));
                }
              } finally {
                pendingPermits.release();
              }
            });
  }

  private void recordError(Samples samples, int index, Throwable cause) {
    if (cause instanceof ApiException refusal) {
      ErrorCode code = refusal.getError().code();
      // The client reports a timeout as UNAVAILABLE.
      int result = code == ErrorCode.UNAVAILABLE ? Samples.FAILED : Samples.REFUSED;
      recordFailure(samples, index, result, Json.toName(code));
      reportFirstOfKind(samples, index, refusal.getError());
    } else {
      recordFailure(samples, index, Samples.FAILED, cause.getClass().getSimpleName());
    }
  }

  /** One code has several causes. Messages that differ only in numbers and IDs are of one kind. */
  private void reportFirstOfKind(Samples samples, int index, ApiError error) {
    String description = Json.toName(error.code()) + ": " + error.message();
    if (reportedErrorKinds.size() < MAX_REPORTED_ERROR_KIND_COUNT
        && reportedErrorKinds.add(WORD_WITH_DIGIT.matcher(description).replaceAll(""))) {
      progress.accept(
          "The request of %d ms failed after %d ms with %s"
              .formatted(
                  samples.scheduledUs()[index] / 1000,
                  samples.latenciesUs()[index] / 1000,
                  description));
    }
  }

  private void recordFailure(Samples samples, int index, int result, String cause) {
    samples.storeResult(index, result, clock.getTimeUs());
    errorCounts.merge(cause, 1L, Long::sum);
  }

  String describeProgress() {
    return "%d s: %d receipts, %d pending, %d failed"
        .formatted(
            clock.getTimeUs() / 1_000_000,
            receiptCount.sum(),
            MAX_PENDING_COUNT - pendingPermits.availablePermits(),
            errorCounts.values().stream().mapToLong(Long::longValue).sum());
  }

  /** Requires that {@link #run} has returned. */
  Recording createRecording(String shardName, double cpuCores, List<NodeTrace> nodes) {
    int setSize = settings.proposalsPerSignature();
    Quantiles delays =
        new Quantiles(
            IntStream.range(0, schedulingDelaysUs.length)
                .filter(
                    setIndex -> settings.isMeasured(proposals.scheduledUs()[setIndex * setSize]))
                .mapToLong(setIndex -> schedulingDelaysUs[setIndex]));
    var statistics =
        new Recording.GeneratorStatistics(
            shardName,
            Quantiles.roundTo(submitters.stream().mapToDouble(Submitter::share).sum(), 6),
            Runtime.getRuntime().availableProcessors(),
            Quantiles.roundTo(cpuCores, 2),
            delays.getQuantileMs(500).asDouble(),
            delays.getQuantileMs(990).asDouble(),
            delays.getQuantileMs(1000).asDouble());
    return new Recording(
        Recording.FORMAT_VERSION,
        settings,
        proposals,
        headReads,
        weightsByEpoch,
        new TreeMap<>(errorCounts),
        nodes,
        List.of(statistics));
  }
}
