package coop.cirrane.faults.recorder;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import java.time.Duration;
import java.util.concurrent.CompletionException;

/** Passes each final block to a {@link BallotReplay} once, in order. */
final class ChainReader {
  private final CirraneClient client;
  private final BallotReplay replay;
  private Epoch epoch;
  private long nextHeight = 1;
  private boolean isEpochClosed;

  ChainReader(CirraneClient client, Genesis genesis, BallotReplay replay) {
    this.client = client;
    this.replay = replay;
    epoch = Epoch.createFirst(genesis);
  }

  /** A call after a failed one continues with the first unread block. */
  void readToHead(Duration timeout) {
    Head head = client.getHead(timeout).join().head();
    while (head != null && nextHeight <= head.header().height()) {
      if (isEpochClosed) {
        epoch = client.getEpoch(epoch.number() + 1, timeout).join();
        isEpochClosed = false;
      }
      for (Block block : client.getBlocks(nextHeight, epoch, timeout).join().blocks()) {
        replay.addBlock(epoch.snapshot(), block);
        nextHeight++;
        isEpochClosed = block.header().closesEpoch();
      }
    }
  }

  /** Returns false if a request fails. */
  boolean tryReadToHead(Duration timeout) {
    try {
      readToHead(timeout);
      return true;
    } catch (CompletionException e) {
      return false;
    }
  }
}
