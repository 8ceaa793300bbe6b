package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.table.StateReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallotIndexTest {
  private static final int BATCH_COUNT = BallotIndex.MIN_CROWDED_BATCH_COUNT + 4;
  private static final int BATCH_SIZE = 200;
  private static final int VOTER_COUNT = 2;

  @TempDir private Path directory;
  private final TestNetwork network = TestNetwork.createModelled(10, 10, 30, 30, 30);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Digest> batches = new ArrayList<>();
  private final Map<Long, List<AddedBallots>> addedByHeight = new TreeMap<>();

  private LedgerStorage openStorage() throws IOException {
    return LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {});
  }

  /** Each block votes on few or many batches, so a batch gets items of both kinds. */
  private void commitBallots(TestChain chain, int blockCount) {
    for (int count = 0; count < blockCount; count++) {
      int odds = random.nextInt(1, 4);
      Map<Digest, String> leaves = new HashMap<>();
      for (Digest batch : batches) {
        if (leaves.isEmpty() || random.nextInt(odds) == 0) {
          int position = random.nextInt(BATCH_SIZE);
          leaves.put(batch, "-".repeat(position) + "y" + "-".repeat(BATCH_SIZE - position - 1));
        }
      }
      chain.advanceTime(100);
      ExecutedBlock executed =
          chain.commitBlock(
              builder -> {
                var _ = builder.addBallotSet(chain.signSet(random.nextInt(VOTER_COUNT), leaves));
              });
      addedByHeight.put(executed.block().header().height(), executed.addedBallots());
    }
  }

  @Test
  void namesExactlyTheBlocksThatAddedAMatchingBallot() throws IOException {
    long timeMs;
    try (LedgerStorage storage = openStorage()) {
      TestChain chain = new TestChain(network, storage.getStore());
      long deadlineMs = chain.getTimeMs() + 86_400_000;
      while (batches.size() < BATCH_COUNT) {
        batches.add(
            chain.openBatch(
                Stream.generate(
                        () ->
                            network.createProposal(
                                ProposalType.DISPATCH_RULE, "k", "1", deadlineMs))
                    .limit(BATCH_SIZE)
                    .toArray(SignedProposal[]::new)));
      }
      commitBallots(chain, 100);
      timeMs = chain.getTimeMs();
    }
    try (LedgerStorage storage = openStorage()) {
      TestChain chain = new TestChain(network, storage.getStore());
      chain.advanceTime(Math.max(0, timeMs - chain.getTimeMs()));
      commitBallots(chain, BallotIndex.SHARED_ROW_WINDOW);
      StateReader index = storage.getStore().getIndex();
      assertTrue(
          addedByHeight.keySet().stream()
                  .filter(height -> index.getState(IndexKeys.forCrowdedBlock(height)) != null)
                  .count()
              > 50);
      for (int count = 0; count < 300; count++) {
        checkRandomScan(index);
      }
    }
  }

  private void checkRandomScan(StateReader index) {
    BitSet positions = new BitSet();
    random.ints(random.nextInt(1, 400), 0, BATCH_SIZE).forEach(positions::set);
    BitSet signers = BitSet.valueOf(new long[] {random.nextInt(1, 1 << VOTER_COUNT)});
    var filter = new AddedBallots(batches.get(random.nextInt(BATCH_COUNT)), positions, signers);
    long fromHeight = BATCH_COUNT + random.nextLong(1, 300);
    long endHeight = fromHeight + random.nextInt(400);
    int maxCount = random.nextInt(1, 200);
    List<Long> heights = new ArrayList<>();
    BallotIndex.scanHeights(
        index,
        filter,
        fromHeight,
        endHeight,
        height -> heights.add(height) && heights.size() < maxCount);
    assertEquals(
        addedByHeight.entrySet().stream()
            .filter(block -> block.getKey() >= fromHeight && block.getKey() < endHeight)
            .filter(block -> block.getValue().stream().anyMatch(filter::intersects))
            .map(Map.Entry::getKey)
            .limit(maxCount)
            .toList(),
        heights);
  }
}
