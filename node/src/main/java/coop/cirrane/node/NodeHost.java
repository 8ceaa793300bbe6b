package coop.cirrane.node;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.node.disk.BlockLog;
import coop.cirrane.node.disk.SignatureFiles;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.signer.JournaledSigners;
import coop.cirrane.node.signer.SigningService;
import coop.cirrane.node.transport.PeerTransport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Gives a replica the real clock, network, disk and threads. */
public final class NodeHost implements Host, AutoCloseable {
  public static final int CONSENSUS_CHANNEL = 0;

  private sealed interface SigningTask {}

  private record VoteTask(SigningRequest request, Consumer<SigningResult> onResult)
      implements SigningTask {}

  private record BallotTask(BallotRequest request, Consumer<BallotResult> onResult)
      implements SigningTask {}

  private sealed interface BlockLogTask {}

  private record StoreTask(SignedBlock block, Runnable onDurable) implements BlockLogTask {}

  private record PruneTask(EpochView floor) implements BlockLogTask {}

  @SuppressWarnings("ArrayRecordComponent") // It is only passed on, never compared.
  private record SignatureTask(byte[] chunk, boolean startsGeneration) {}

  private final InstantSource clock;
  private final ReplicaThread replicaThread;
  private final PeerTransport transport;
  private final SignatureFiles signatureFiles;
  private final Consumer<Throwable> onFailure;
  private final Map<Class<?>, Counter> sentCounters = new HashMap<>();
  private final Function<Class<?>, Counter> createSentCounter;
  private final SecureRandom random = new SecureRandom();
  private final long startTimeNs = System.nanoTime();
  private final StallMeter stallMeter = new StallMeter();

  @SuppressWarnings("ThreadPriorityCheck") // Affects latency only.
  private final ExecutorService workers =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 8),
          // On one core, a signature or a vote that is ready goes before the next verification.
          Thread.ofPlatform()
              .name("worker-", 0)
              .daemon()
              .priority(Thread.MIN_PRIORITY + 2)
              .factory());

  private final BatchThread<SigningTask> signerThread;
  private final BatchThread<BlockLogTask> blockLogThread;
  private final BatchThread<SignatureTask> signatureLogThread;
  private final BatchThread<Runnable> ledgerSyncThread;
  private final List<SigningTask> unsubmittedSigningTasks = new ArrayList<>();

  /** {@code blockLog} must be loaded. {@code syncLedger} blocks until all commits are durable. */
  public NodeHost(
      InstantSource clock,
      ReplicaThread replicaThread,
      PeerTransport transport,
      SigningService signer,
      BlockLog blockLog,
      SignatureFiles signatureFiles,
      Runnable syncLedger,
      MeterRegistry registry,
      Consumer<Throwable> onFailure) {
    this.clock = clock;
    this.replicaThread = replicaThread;
    this.transport = transport;
    this.signatureFiles = signatureFiles;
    this.onFailure = onFailure;
    createSentCounter =
        type ->
            Counter.builder("cirrane.sent.messages")
                .description("Consensus messages, counted per recipient")
                .tag("type", type.getSimpleName())
                .register(registry);
    signerThread = startThread("signer", registry, tasks -> signAll(signer, tasks));
    blockLogThread = startThread("block_log", registry, tasks -> updateBlockLog(blockLog, tasks));
    signatureLogThread =
        startThread(
            "claim_log",
            registry,
            tasks -> {
              for (SignatureTask task : tasks) {
                signatureFiles.append(task.chunk, task.startsGeneration);
              }
              signatureFiles.sync();
            });
    ledgerSyncThread =
        startThread(
            "ledger_sync",
            registry,
            callbacks -> {
              syncLedger.run();
              replicaThread.execute(() -> callbacks.forEach(Runnable::run));
            });
  }

  private <T> BatchThread<T> startThread(
      String name, MeterRegistry registry, BatchThread.Processor<T> processor) {

    Timer timer =
        Timer.builder("cirrane.batch")
            .description("Time of one batch of signing or disk work, its sync included")
            .tag("thread", name)
            .register(registry);
    return new BatchThread<>(
        name,
        BatchThread.MAX_QUEUED_COUNT,
        batch -> {
          Timer.Sample sample = Timer.start();
          processor.process(batch);
          sample.stop(timer);
        },
        onFailure);
  }

  @Override
  public long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startTimeNs);
  }

  @Override
  public long getWallTimeMs() {
    return clock.millis();
  }

  @Override
  public long getStalledTimeMs() {
    return stallMeter.getStalledMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    replicaThread.schedule(delayMs, task);
  }

  @Override
  public void send(List<String> peerIds, Message message) {
    sentCounters.computeIfAbsent(message.getClass(), createSentCounter).increment(peerIds.size());
    if (message instanceof Message.ChainRequest) {
      peerIds.forEach(peerId -> transport.sendRequest(peerId, CONSENSUS_CHANNEL, message));
    } else {
      transport.send(peerIds, CONSENSUS_CHANNEL, message);
    }
  }

  @Override
  public boolean isConnected(String peerId) {
    return transport.isConnected(peerId);
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    workers.execute(
        () -> {
          try {
            T result = work.get();
            replicaThread.executeCompletion(() -> onResult.accept(result));
          } catch (Throwable failure) {
            onFailure.accept(failure);
          }
        });
  }

  /** The requests of one task reach the signer together, so that they share a sync. */
  @Override
  public void sign(SigningRequest request, Consumer<SigningResult> onResult) {
    addSigningTask(new VoteTask(request, onResult));
  }

  @Override
  public void signBallot(BallotRequest request, Consumer<BallotResult> onResult) {
    addSigningTask(new BallotTask(request, onResult));
  }

  private void addSigningTask(SigningTask task) {
    if (unsubmittedSigningTasks.isEmpty()) {
      replicaThread.defer(
          () -> {
            signerThread.submit(unsubmittedSigningTasks);
            unsubmittedSigningTasks.clear();
          });
    }
    unsubmittedSigningTasks.add(task);
  }

  private void signAll(SigningService signer, List<SigningTask> tasks) throws IOException {
    List<VoteTask> votes = ImmutableList.copyOf(Iterables.filter(tasks, VoteTask.class));
    List<BallotTask> ballots = ImmutableList.copyOf(Iterables.filter(tasks, BallotTask.class));
    JournaledSigners.Results results =
        signer.process(
            Lists.transform(votes, VoteTask::request),
            Lists.transform(ballots, BallotTask::request));
    // One task for all results lets votes for the same peer share a TLS record and a system call.
    replicaThread.executeCompletion(
        () -> {
          for (int index = 0; index < ballots.size(); index++) {
            ballots.get(index).onResult().accept(results.ballots().get(index));
          }
          for (int index = 0; index < votes.size(); index++) {
            votes.get(index).onResult().accept(results.votes().get(index));
          }
        });
  }

  @Override
  public void storeBlock(SignedBlock block, Runnable onDurable) {
    blockLogThread.submit(List.of(new StoreTask(block, onDurable)));
  }

  @Override
  public void pruneBlocks(EpochView floor) {
    blockLogThread.submit(List.of(new PruneTask(floor)));
  }

  private void updateBlockLog(BlockLog blockLog, List<BlockLogTask> tasks) throws IOException {
    List<StoreTask> stores = new ArrayList<>();
    for (BlockLogTask task : tasks) {
      switch (task) {
        case StoreTask store -> stores.add(store);
        case PruneTask prune -> blockLog.prune(prune.floor());
      }
    }
    if (!stores.isEmpty()) {
      blockLog.append(Lists.transform(stores, StoreTask::block));
      replicaThread.executeCompletion(() -> stores.forEach(store -> store.onDurable().run()));
    }
  }

  @Override
  public Iterable<byte[]> takeStoredSignatures() {
    return signatureFiles.takeStoredChunks();
  }

  @Override
  public void appendSignatures(byte[] chunk, boolean startsGeneration) {
    signatureLogThread.submit(List.of(new SignatureTask(chunk, startsGeneration)));
  }

  @Override
  public void syncLedger(Runnable onDurable) {
    ledgerSyncThread.submit(List.of(onDurable));
  }

  /** Waits for the work in progress. The replica thread must have ended. */
  @Override
  public void close() {
    stallMeter.close();
    workers.close();

    signerThread.close();
    blockLogThread.close();
    signatureLogThread.close();
    ledgerSyncThread.close();
  }
}
