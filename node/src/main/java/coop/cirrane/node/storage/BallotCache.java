package coop.cirrane.node.storage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.Block;
import coop.cirrane.ledger.archive.BlockBallots;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Keeps the ballots of the blocks from which receipts are being built. Thread-safe. */
final class BallotCache {
  /** Both cover the five seconds over which a proposal's ballots arrive at the peak. */
  private static final int MAX_BYTES = 40 << 20;

  private static final long MAX_AGE_MS = 6_500;

  /** Sets with fewer leaves on average are of prompt answers, whose receipts read few blocks. */
  private static final int MIN_LEAVES_PER_LATE_SET = 4;

  private final Cache<Long, BlockBallots> ballotsByHeight =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTES)
          .expireAfterWrite(Duration.ofMillis(MAX_AGE_MS))
          .<Long, BlockBallots>weigher((_, ballots) -> ballots.estimateByteCount())
          .build();

  /** Packs late answers now, or a node's first receipt would have to decode dozens of blocks. */
  void addAppendedBlock(Block block) {
    List<BallotSet> sets = block.getBody().ballotSets();
    if (sets.stream().mapToInt(set -> set.leaves().size()).sum()
        > MIN_LEAVES_PER_LATE_SET * sets.size()) {
      ballotsByHeight.put(block.header().height(), new BlockBallots(block.getBody()));
    } else {
      ballotsByHeight.cleanUp();
    }
  }

  BlockBallots getBallots(long height, Supplier<Block> readBlock) {
    BlockBallots ballots = ballotsByHeight.getIfPresent(height);
    if (ballots == null) {
      ballots = new BlockBallots(readBlock.get().getBody());
      ballotsByHeight.put(height, ballots);
    }
    return ballots;
  }
}
