package coop.cirrane.consensus;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.EpochView;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs each callback of a {@link Host} as one step of the {@link StepLoop}. */
record SteppingHost(
    Host host,
    Consumer<Runnable> runStep,
    Consumer<SigningRequest> onSigningRequest,
    AtomicInteger unansweredCount)
    implements Host {
  /** A signer can be away for minutes, while the other nodes commit a hundred blocks a second. */
  private static final int MAX_UNANSWERED_COUNT = 2_048;

  SteppingHost(Host host, Consumer<Runnable> runStep, Consumer<SigningRequest> onSigningRequest) {
    this(host, runStep, onSigningRequest, new AtomicInteger());
  }

  @Override
  public long getMonotonicTimeMs() {
    return host.getMonotonicTimeMs();
  }

  @Override
  public long getWallTimeMs() {
    return host.getWallTimeMs();
  }

  @Override
  public long getStalledTimeMs() {
    return host.getStalledTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return host.getRandom();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    host.schedule(delayMs, () -> runStep.accept(task));
  }

  @Override
  public void send(List<String> peerIds, Message message) {
    host.send(peerIds, message);
  }

  @Override
  public boolean isConnected(String peerId) {
    return host.isConnected(peerId);
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    host.offload(work, result -> runStep.accept(() -> onResult.accept(result)));
  }

  @Override
  public void sign(SigningRequest request, Consumer<SigningResult> onResult) {
    onSigningRequest.accept(request);
    host.sign(request, countRequest(onResult));
  }

  @Override
  public void signBallot(BallotRequest request, Consumer<BallotResult> onResult) {
    host.signBallot(request, countRequest(onResult));
  }

  private <T> Consumer<T> countRequest(Consumer<T> onResult) {
    unansweredCount.incrementAndGet();
    return result -> {
      unansweredCount.decrementAndGet();
      runStep.accept(() -> onResult.accept(result));
    };
  }

  @Override
  public boolean isSignerBacklogged() {
    return unansweredCount.get() >= MAX_UNANSWERED_COUNT;
  }

  @Override
  public void storeBlock(SignedBlock block, Runnable onDurable) {
    host.storeBlock(block, () -> runStep.accept(onDurable));
  }

  @Override
  public void pruneBlocks(EpochView floor) {
    host.pruneBlocks(floor);
  }

  @Override
  public Iterable<byte[]> takeStoredSignatures() {
    return host.takeStoredSignatures();
  }

  @Override
  public void appendSignatures(byte[] chunk, boolean startsGeneration) {
    host.appendSignatures(chunk, startsGeneration);
  }

  @Override
  public void syncLedger(Runnable onDurable) {
    host.syncLedger(() -> runStep.accept(onDurable));
  }
}
