package coop.cirrane.testbed.replay;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.ThreadMXBean;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Decodes, executes and commits the chain of a directory that {@link ReplayBenchmark} has kept, on
 * real storage and without a network, so that each run does the same work. It checks each header's
 * hashes but no signature, and prints the CPU time per proposal of the last third of the blocks.
 * With {@code --replay} it executes them as final blocks, and the decisions include the inputs.
 */
public final class ChainBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The blocks that are executed and not yet final, as on a follower. */
  private static final int PIPELINE_DEPTH = 2;

  private ChainBenchmark() {}

  public static void main(String[] arguments) throws IOException, InvalidBlockException {
    boolean isReplay = arguments.length == 2 && arguments[1].equals("--replay");
    checkArgument(
        arguments.length == 1 || isReplay,
        "expected the kept directory and optionally --replay, got %s",
        List.of(arguments));
    Path directory = Path.of(arguments[0]);
    Genesis genesis = Json.readFile(directory.resolve("genesis.json"), Genesis.class);
    Path chainFile = directory.resolve("chain");
    if (!Files.exists(chainFile)) {
      writeChain(directory, genesis, chainFile);
    }
    Path target = Files.createTempDirectory(directory, "executed");
    try (LedgerStorage storage = openStorage(target, genesis);
        DataInputStream input =
            new DataInputStream(new BufferedInputStream(Files.newInputStream(chainFile)))) {
      measureChain(storage, input, isReplay);
    } finally {
      MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static LedgerStorage openStorage(Path directory, Genesis genesis) throws IOException {
    return LedgerStorage.open(
        directory, genesis, NativeSignatureScheme.INSTANCE, Throwable::printStackTrace);
  }

  private static void writeChain(Path directory, Genesis genesis, Path file) throws IOException {
    try (LedgerStorage source = openStorage(directory.resolve("emulated"), genesis);
        DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
      long blockCount = source.getLedger().findLatestHead().orElseThrow().header().height();
      output.writeLong(blockCount);
      for (long height = 1; height <= blockCount; height++) {
        byte[] bytes = source.getLedger().readChain(height, 0, 1).orElseThrow().encode();
        output.writeInt(bytes.length);
        output.write(bytes);
      }
    }
  }

  private static void measureChain(LedgerStorage storage, DataInputStream input, boolean isReplay)
      throws IOException, InvalidBlockException {
    record Pending(ExecutedBlock executed, Optional<Head> head) {}
    Ledger ledger = storage.getLedger();
    Deque<Pending> pending = new ArrayDeque<>();
    LedgerState tip = ledger.getFinalizedState();
    long[] timesNs = new long[4];
    long proposalCount = 0;
    long startByteCount = 0;
    long startCollectorMs = 0;
    long blockCount = input.readLong();
    for (long height = 1; height <= blockCount; height++) {
      if (height == 2 * blockCount / 3) {
        Arrays.fill(timesNs, 0);
        proposalCount = 0;
        startByteCount = THREADS.getCurrentThreadAllocatedBytes();
        startCollectorMs = getCollectorMs();
      }
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      long timeNs = THREADS.getCurrentThreadCpuTime();
      ChainSegment segment = ByteReader.decode(bytes, ChainSegment::read);
      Block block = segment.blocks().getFirst();
      BlockHeader header = block.header();
      List<BodyPart> parts = block.getParts();
      timeNs = addTime(timesNs, 0, timeNs);
      ExecutedBlock executed;
      if (isReplay) {
        executed = ledger.executeFinal(block);
      } else {
        BlockExecutor executor =
            ((EngineBuilder)
                    ledger.startBlock(
                        tip, header.view(), header.leaderIndex(), header.timestampMs()))
                .executor();
        for (BodyPart part : parts) {
          executor.addPart(part);
        }
        timeNs = addTime(timesNs, 1, timeNs);
        executed = executor.finish(block);
      }
      pending.add(new Pending(executed, segment.findHead(block)));
      tip = pending.getLast().executed.state();
      timeNs = addTime(timesNs, 2, timeNs);
      while (pending.size() > (isReplay || header.closesEpoch() ? 0 : PIPELINE_DEPTH)) {
        Pending next = pending.removeFirst();
        ledger.commit(next.executed, next.head);
      }
      var _ = addTime(timesNs, 3, timeNs);
      proposalCount += header.batchSize();
      if (height % 16 == 0) {
        storage.sync();
      }
    }
    System.out.printf(
        Locale.ROOT,
        "per proposal: decode_us=%.1f inputs_us=%.1f decisions_us=%.1f commit_us=%.1f"
            + " collector_us=%.1f allocated_bytes=%d thread_us=%.1f%n",
        timesNs[0] / 1e3 / proposalCount,
        timesNs[1] / 1e3 / proposalCount,
        timesNs[2] / 1e3 / proposalCount,
        timesNs[3] / 1e3 / proposalCount,
        (getCollectorMs() - startCollectorMs) * 1e3 / proposalCount,
        (THREADS.getCurrentThreadAllocatedBytes() - startByteCount) / proposalCount,
        Arrays.stream(timesNs).sum() / 1e3 / proposalCount);
  }

  private static long addTime(long[] timesNs, int index, long startNs) {
    long endNs = THREADS.getCurrentThreadCpuTime();
    timesNs[index] += endNs - startNs;
    return endNs;
  }

  private static long getCollectorMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
