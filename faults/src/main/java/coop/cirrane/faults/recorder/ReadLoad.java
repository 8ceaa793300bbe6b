package coop.cirrane.faults.recorder;

import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.testbed.devnet.DevnetNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reads from all nodes, whatever their state. Half of the reads are periodic, and half start at the
 * moment of a receipt and ask about that decision, which is when a stale answer is most likely.
 */
final class ReadLoad {
  /** Keeps requests waiting at a paused node, without a thread for each one that was due. */
  private static final int MAX_READS_PER_NODE = 8;

  private static final int PAGE_SIZE = 16;
  private static final int SAMPLE_SIZE = 1_024;

  private final NodeReader reader;
  private final List<DevnetNode> nodes;
  private final Map<String, Semaphore> permitsByNodeId = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final RateLimiter periodicLimiter;
  private final RateLimiter receiptLimiter;
  private final AtomicReference<@Nullable VerifiedReceipt> latestReceipt = new AtomicReference<>();

  /** A uniform sample of all decided proposals. */
  private final List<Digest> sampledIds = new ArrayList<>();

  private long receiptCount;
  private boolean isStopped;

  /** {@code nodes} may grow. */
  ReadLoad(NodeReader reader, List<DevnetNode> nodes, double readsPerSecond) {
    this.reader = reader;
    this.nodes = nodes;
    periodicLimiter = RateLimiter.create(readsPerSecond / 2);
    receiptLimiter = RateLimiter.create(readsPerSecond / 2);
    threads.execute(
        () -> {
          do {
            periodicLimiter.acquire();
          } while (startRead(latestReceipt.get()));
        });
  }

  void onReceipt(VerifiedReceipt receipt) {
    addToSample(receipt.proposalId());
    latestReceipt.updateAndGet(
        latest ->
            latest == null || receipt.entry().index() > latest.entry().index() ? receipt : latest);
    if (receiptLimiter.tryAcquire()) {
      startRead(receipt);
    }
  }

  private synchronized void addToSample(Digest proposalId) {
    long index = ThreadLocalRandom.current().nextLong(++receiptCount);
    if (sampledIds.size() < SAMPLE_SIZE) {
      sampledIds.add(proposalId);
    } else if (index < SAMPLE_SIZE) {
      sampledIds.set((int) index, proposalId);
    }
  }

  private synchronized Digest drawSampledId() {
    return sampledIds.get(ThreadLocalRandom.current().nextInt(sampledIds.size()));
  }

  /** Sends a proposal that a client is submitting to a random node too. */
  void startResubmission(SignedProposal signed) {
    startRequest(node -> reader.resubmitProposal(node, signed));
  }

  @CanIgnoreReturnValue
  private boolean startRead(@Nullable VerifiedReceipt receipt) {
    return startRequest(node -> readAbout(receipt, node));
  }

  /** Returns false once the load has stopped. */
  @CanIgnoreReturnValue
  private synchronized boolean startRequest(Consumer<DevnetNode> sendRequest) {
    DevnetNode node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    Semaphore permits =
        permitsByNodeId.computeIfAbsent(node.nodeId(), _ -> new Semaphore(MAX_READS_PER_NODE));
    if (!isStopped && permits.tryAcquire()) {
      threads.execute(
          () -> {
            sendRequest.accept(node);
            permits.release();
          });
    }
    return !isStopped;
  }

  private void readAbout(@Nullable VerifiedReceipt receipt, DevnetNode node) {
    if (receipt == null) {
      reader.readHead(node);
      return;
    }
    RandomGenerator random = ThreadLocalRandom.current();
    KeyChange change = receipt.proposal().proposal().changes().getLast();
    long size = receipt.head().header().ledgerSize();
    switch (random.nextInt(13)) {
      case 0 -> reader.readReceipt(node, receipt.proposalId());
      case 1 -> reader.readValue(node, change.type(), change.key());
      case 2 -> reader.readEpoch(node);
      case 3 -> reader.readInclusion(node, random.nextLong(size), size);
      case 4 -> reader.readPage(node, size - 1, PAGE_SIZE, _ -> {});
      case 5 -> reader.readPage(node, random.nextLong(size), PAGE_SIZE, _ -> {});
      case 6 -> reader.readReceipt(node, drawSampledId());
      case 7 -> reader.readTally(node, receipt.proposalId());
      case 8 -> reader.readOpenProposals(node, change.type(), change.key());
      case 9 -> reader.readConsistency(node, 1 + random.nextLong(size), size);
      default -> reader.readHead(node);
    }
  }

  /** Waits for the reads in progress. */
  void stop() {
    synchronized (this) {
      isStopped = true;
    }
    threads.close();
  }
}
