package coop.cirrane.node.api;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.consensus.read.Reachability;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.ledger.LedgerState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** The API's calls into the replica. No task that it runs on the replica thread is slow. */
public final class ReplicaGateway extends LedgerGateway {
  /** Longer than a failing read barrier takes. */
  public static final long CALL_TIMEOUT_MS = 5_000;

  private final NodeAccess node;

  /** Keeps a burst of queries from queueing ahead of consensus messages. */
  private final Semaphore readPermit = new Semaphore(1, true);

  ReplicaGateway(NodeAccess node) {
    this.node = node;
  }

  /** Runs {@code task} on the replica thread. Its exception fails only the result. */
  public <T> CompletableFuture<T> call(Function<Replica, T> task) {
    return callWithCallback((replica, onResult) -> onResult.accept(task.apply(replica)));
  }

  <T> CompletableFuture<T> callWithCallback(BiConsumer<Replica, Consumer<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    node.replica()
        .execute(
            replica -> {
              try {
                task.accept(replica, result::complete);
              } catch (RuntimeException e) {
                result.completeExceptionally(e);
              }
            });
    return result.orTimeout(CALL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public <T> T readState(Function<LedgerState, T> read) {
    return readReplica(_ -> read.apply(node.ledger().getFinalizedState()));
  }

  private <T> T readReplica(Function<Replica, T> read) {
    readPermit.acquireUninterruptibly();
    try {
      return call(read).join();
    } finally {
      readPermit.release();
    }
  }

  @Override
  public PresentTime readPresentTime() {
    return readReplica(
        replica ->
            new PresentTime(
                replica.getWallTimeMs(),
                node.ledger().getFinalizedState().timestampMs(),
                replica.getClockOffsetMs()));
  }

  /**
   * Blocks until this node holds every commit that a client saw before the call. Otherwise it
   * throws an exception that a route reports as status 503, with the reachable weight.
   */
  @Override
  public void awaitBarrier() {
    startBarrier().join();
  }

  @Override
  public void requestEmptyBlock() {
    var _ =
        call(
            replica -> {
              replica.requestEmptyBlock();
              return true;
            });
  }

  CompletableFuture<Void> startBarrier() {
    return this.<BarrierResult>callWithCallback(Replica::startBarrier)
        .thenAccept(
            result -> {
              if (!result.isComplete()) {
                throw new ApiException(describeFailure(result.reachability()));
              }
            });
  }

  static ApiError describeFailure(Reachability reachability) {
    long reachableWeight = reachability.getWeight();
    long requiredWeight = reachability.epoch().getCommitQuorum();
    long totalWeight = reachability.epoch().snapshot().totalWeight();
    String cause =
        reachableWeight < requiredWeight
            ? "it does not reach a commit quorum"
            : "it has not caught up with the commit quorum";
    return new ApiError(
        ErrorCode.UNAVAILABLE,
        "this node cannot confirm that its ledger is current, because %s: reachable weight %d, required weight %d, total weight %d"
            .formatted(cause, reachableWeight, requiredWeight, totalWeight),
        reachableWeight,
        requiredWeight,
        totalWeight);
  }
}
