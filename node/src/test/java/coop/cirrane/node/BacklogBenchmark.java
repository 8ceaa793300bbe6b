package coop.cirrane.node;

import static com.google.common.base.Preconditions.checkState;

import com.sun.management.ThreadMXBean;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures what a backlog costs the state machine on real storage. {@code -Dbacklog.count} and
 * {@code -Dbacklog.valueBytes} describe the backlog, which five members share.
 */
class BacklogBenchmark {
  private static final int PROPOSAL_COUNT = Integer.getInteger("backlog.count", 990_000);
  private static final int VALUE_BYTES = Integer.getInteger("backlog.valueBytes", 100);
  private static final int BATCH_SIZE = 300;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10, 10);
  private final List<SignedProposal> samples = new ArrayList<>();
  private @TempDir Path directory;
  private TestChain chain;

  @Test
  void measureBacklog() throws IOException {
    try (LedgerStorage storage =
        LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {})) {
      chain = new TestChain(network, storage.getStore());
      decideOtherBatches();
      measure("100 other batches, no backlog", this::decideOtherBatches);
      measure("opening the backlog", this::openBacklog);
      measure("restart", chain::restart);
      measure("100 other batches", this::decideOtherBatches);
      measure("256 withdrawals in random batches", this::withdrawSamples);
      measure("an epoch change", this::changeEpoch);
    }
  }

  private void measure(String name, Runnable step) throws IOException {
    long segmentBytes = measureSegmentBytes();
    long height = chain.getState().height();
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    long cpuTimeNs = THREADS.getCurrentThreadCpuTime();
    step.run();
    cpuTimeNs = THREADS.getCurrentThreadCpuTime() - cpuTimeNs;
    allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes;
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        "%s: %d blocks, CPU %d ms, allocated %.1f MB, block log +%.3f MB, live heap %d MB%n",
        name,
        chain.getState().height() - height,
        cpuTimeNs / 1_000_000,
        allocatedBytes / 1e6,
        (measureSegmentBytes() - segmentBytes) / 1e6,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
  }

  private long measureSegmentBytes() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(LedgerStorage.SEGMENTS_DIRECTORY))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private void decideOtherBatches() {
    for (int count = 0; count < 100; count++) {
      chain.advanceTime(100);
      chain.approveProposals(
          Stream.generate(() -> chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1"))
              .limit(BATCH_SIZE)
              .toArray(SignedProposal[]::new));
    }
  }

  private void openBacklog() {
    String value = "1".repeat(VALUE_BYTES);
    for (int count = 0; count < PROPOSAL_COUNT; ) {
      chain.advanceTime(100);
      BlockBuilder builder = chain.startBlock(chain.getState());
      int end = Math.min(PROPOSAL_COUNT, count + BATCH_SIZE);
      for (; count < end && !builder.isBatchFull(); count++) {
        SignedProposal proposal =
            network.createProposal(
                TestNetwork.getMemberId(1 + count % 5),
                TestNetwork.CHARTER_TYPE,
                "key-" + count,
                value,
                chain.getTimeMs() + 86_400_000,
                Proposal.ANY_VERSION);
        checkState(builder.addProposal(proposal), "proposal %s is refused", count);
        if (count % (PROPOSAL_COUNT / 256) == 0) {
          samples.add(proposal);
        }
      }
      chain.commit(builder.build());
    }
  }

  private void withdrawSamples() {
    Collections.shuffle(samples, new Random(1));
    chain.commitBlock(
        builder ->
            samples
                .subList(0, 256)
                .forEach(
                    sample -> checkState(builder.addWithdrawal(network.createWithdrawal(sample)))));
  }

  private void changeEpoch() {
    chain.approveProposals(chain.createProposal(ProposalType.WEIGHT_CHANGE, "node-0000", "11"));
    while (chain.getState().hasQueuedWork()) {
      chain.commitEmptyBlock();
    }
  }
}
