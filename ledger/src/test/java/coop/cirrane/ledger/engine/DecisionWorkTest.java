package coop.cirrane.ledger.engine;

import static coop.cirrane.ledger.TestNetwork.getNodeId;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** No leader can shorten a turn, so the work of one block must cover its most expensive steps. */
class DecisionWorkTest {
  private EngineChain chain = EngineChain.createFenced(20, 20, 20, 20, 20);

  private void openPages(int pageCount, int pageSize, IntFunction<SignedProposal> createProposal) {
    for (int count = 0; count < pageCount; count++) {
      SignedProposal[] proposals = new SignedProposal[pageSize];
      Arrays.setAll(proposals, createProposal);
      chain.openProposals(proposals);
    }
  }

  /** Returns the number of decisions in the block that records the ballots. */
  private int passProposals(String choices, int expectedCount) {
    int firstCount = chain.vote(0, choices, chain.listNodeIndexes()).decisions().size();
    assertEquals(expectedCount - firstCount, chain.commitQueuedWork().size());
    return firstCount;
  }

  @Test
  void aBlockPassesAFullPageButNotTwo() {
    int size = Limits.MAX_BATCH_SIZE;
    openPages(3, size, _ -> chain.createPlainProposal(60_000));

    int firstCount = passProposals("y".repeat(3 * size), 3 * size);

    assertTrue(firstCount >= size && firstCount < 6_000, "passed " + firstCount);
  }

  @Test
  void aBlockRebuildsALargeSnapshotABoundedNumberOfTimes() {
    int[] weights = new int[600];
    Arrays.fill(weights, 10);
    chain = EngineChain.createFenced(weights);
    openPages(
        8, 64, index -> chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(index), "11"));

    int firstCount = passProposals("y".repeat(512), 512);

    assertTrue(firstCount >= 32 && firstCount <= 128, "passed " + firstCount);
  }

  /** Each scan of a real store costs as much as several proposals, even if it finds no row. */
  @Test
  void blocksFindTheirDueAndOpenPagesWithoutAScanOfTheStore() {
    int pageCount = 100;
    openPages(pageCount, 1, _ -> chain.createPlainProposal(60_000));
    long scanCount = chain.store().getScanCount();
    int expiredCount = 0;

    for (int second = 0; second < 80; second++) {
      chain.advanceTime(1_000);
      expiredCount += chain.commitEmptyBlock().decisions().size();
    }

    assertEquals(pageCount, expiredCount);
    assertEquals(scanCount, chain.store().getScanCount());
  }

  @Test
  void aBlockReadsABoundedAmountOfOldProposals() {
    int pageCount = 24;
    int pageSize = 64;
    String value = '"' + "x".repeat(Limits.MAX_VALUE_BYTES - 2) + '"';
    openPages(
        pageCount,
        pageSize,
        index -> chain.createProposal(ProposalType.DISPATCH_RULE, "key", index == 0 ? "1" : value));
    chain.advanceTime(50_000);
    chain.commitEmptyBlock();

    int firstCount = passProposals(("y" + "-".repeat(pageSize - 1)).repeat(pageCount), pageCount);

    assertTrue(firstCount >= 8 && firstCount <= 17, "read " + firstCount + " batches of 1 MiB");
  }
}
