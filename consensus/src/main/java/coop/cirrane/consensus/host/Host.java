package coop.cirrane.consensus.host;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.EpochView;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The replica's only access to time, the network, the disk and other threads. No method blocks.
 * Every callback runs later, as its own task on the replica thread. If a disk operation fails, the
 * host stops the node and runs no callback.
 */
public interface Host {
  long getMonotonicTimeMs();

  long getWallTimeMs();

  /** Returns the total time in which this process could not run, or 0 if that is unknown. */
  default long getStalledTimeMs() {
    return 0;
  }

  /** Returns a generator whose output is unpredictable to peers and differs after each restart. */
  RandomGenerator getRandom();

  /** Runs {@code task} after the delay, and after the tasks that are already queued. */
  void schedule(long delayMs, Runnable task);

  /** Sends to other nodes, in the order of {@code peerIds}. Messages may be lost. */
  void send(List<String> peerIds, Message message);

  /** Returns false if a message to another node cannot arrive now. True promises nothing. */
  default boolean isConnected(String peerId) {
    return true;
  }

  /** Runs {@code work}, which uses no replica state, on a worker thread. */
  <T> void offload(Supplier<T> work, Consumer<T> onResult);

  /** Passes {@code request} to the signer. Requests and results keep their order. */
  void sign(SigningRequest request, Consumer<SigningResult> onResult);

  /**
   * Like {@link #sign}, for the ballot signer. Requests of both kinds from one task share a sync.
   */
  void signBallot(BallotRequest request, Consumer<BallotResult> onResult);

  /**
   * Returns whether so many requests await the signer that the replica must add none for each
   * block. The replica wraps the host that it is given in one that counts them.
   */
  default boolean isSignerBacklogged() {
    return false;
  }

  /** Writes a block that is not final yet, and syncs it. */
  void storeBlock(SignedBlock block, Runnable onDurable);

  /** Allows the deletion of the blocks before {@code floor} that {@link #storeBlock} wrote. */
  void pruneBlocks(EpochView floor);

  /** Returns the chunks that earlier processes appended to the last two generations, in order. */
  Iterable<byte[]> takeStoredSignatures();

  /**
   * Appends to the log of held signatures, and syncs it as soon as the disk allows. With {@code
   * startsGeneration}, the host first drops the older of its two generations.
   */
  void appendSignatures(byte[] chunk, boolean startsGeneration);

  /** Makes all earlier ledger commits durable. */
  void syncLedger(Runnable onDurable);
}
