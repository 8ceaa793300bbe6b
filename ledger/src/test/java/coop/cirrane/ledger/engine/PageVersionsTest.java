package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.page.PageView;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The versions of a page share arrays and readers, which no state may notice. */
class PageVersionsTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static long openPage(EngineChain chain, int size) {
    return chain.openProposals(
        Stream.generate(() -> chain.createPlainProposal(60_000))
            .limit(size)
            .toArray(SignedProposal[]::new));
  }

  @Test
  void blocksReuseTheArraysOfReplacedTallies() {
    int nodeCount = 200;
    int pageSize = 640;
    EngineChain chain =
        EngineChain.createFenced(IntStream.generate(() -> 1).limit(nodeCount).toArray());
    long number = openPage(chain, pageSize);
    long byteCount = 0;
    for (int nodeIndex = 0; nodeIndex < 5; nodeIndex++) {
      RangeRecord record = chain.signRecord(number, "y", nodeIndex);
      BlockExecutor block = chain.startBlock();
      long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
      assertEquals(Optional.empty(), block.addRecord(record));
      byteCount = THREADS.getCurrentThreadAllocatedBytes() - startByteCount;
      chain.commit(block.build(chain.getState().view() + 1, 0));
    }
    assertTrue(byteCount < nodeCount * pageSize / 4 / 2, "allocated bytes: " + byteCount);
    assertEquals(5, chain.getState().findPage(number).orElseThrow().getWeight(0, Choice.YES));
  }

  @Test
  void aFinalBlockCopiesNoTally() throws InvalidBlockException {
    EngineChain chain = EngineChain.createFenced(IntStream.generate(() -> 1).limit(200).toArray());
    long number = openPage(chain, 4_000);
    chain.vote(number, "y", 0);
    LedgerEngine follower =
        new LedgerEngine(chain.network().genesis(), chain.network().scheme(), chain.store().copy());
    Block block = chain.vote(number, "y", 1).block();
    BlockOutcome copied = follower.execute(follower.getFinalizedState(), block);

    long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
    BlockOutcome outcome = follower.executeFinal(block);
    long byteCount = THREADS.getCurrentThreadAllocatedBytes() - startByteCount;

    assertTrue(byteCount < 200 * 4_000 / 4, "allocated bytes: " + byteCount);
    assertEquals(copied.state().blockHash(), outcome.state().blockHash());
    follower.commit(outcome, Optional.empty());
    assertEquals(
        2, follower.getFinalizedState().findPage(number).orElseThrow().getWeight(0, Choice.YES));
  }

  @Test
  void anAbandonedBlockContinuesWithoutChangingTheFinalTallies() {
    EngineChain chain = EngineChain.createFenced(1, 1, 1, 1, 1, 1, 1, 1, 1, 1);
    long number = openPage(chain, 2);
    chain.vote(number, "y-", 0);
    BlockExecutor abandoned = chain.startBlock();
    assertEquals(
        Optional.of(RecordRefusal.NOTHING_NEW),
        abandoned.addRecord(chain.signRecord(number, "y-", 0)));
    chain.vote(number, "y-", 1);
    chain.vote(number, "y-", 2);
    assertEquals(Optional.empty(), abandoned.addRecord(chain.signRecord(number, "nn", 3)));
    chain.vote(number, "-y", 4);
    PageView page = chain.getState().findPage(number).orElseThrow();
    assertEquals(
        List.of(3L, 0L, 1L, 0L),
        List.of(
            page.getWeight(0, Choice.YES),
            page.getWeight(0, Choice.NO),
            page.getWeight(1, Choice.YES),
            page.getWeight(1, Choice.NO)));
    assertEquals(Choice.BLANK, page.getRecordedChoice(3, 0));
  }

  @Test
  void coldTalliesDoNotEvictTheTermsOfOpenPages() {
    // The tallies of three pages fit, and twelve pages without them.
    MemoryLimits limits = new MemoryLimits(4, 64 << 10, 0, 1 << 20, 128 << 10, 1_024, 1 << 18);
    EngineChain chain =
        new EngineChain(
            TestNetwork.createModelled(IntStream.generate(() -> 1).limit(200).toArray())
                .withRulesVersion(RulesVersion.FOURTH),
            new InMemoryLedgerStore(limits));
    chain.commitFences(0);
    for (int count = 0; count < 6; count++) {
      chain.vote(openPage(chain, 400), "y", 0);
    }
    chain.advanceTime(10_000);
    IntStream.range(0, 130).forEach(_ -> chain.commitEmptyBlock());
    long readByteCount = chain.store().getReadBlockByteCount();

    assertEquals(OptionalLong.empty(), chain.getState().findOpenNumber(Digest.ZERO));
    for (PageView page : chain.getState().listOpenPages(0, 6)) {
      assertFalse(page.isHot());
      assertEquals(Choice.YES, page.getRecordedChoice(0, 0));
    }
    assertEquals(readByteCount, chain.store().getReadBlockByteCount());
  }

  @Test
  void assessesEachRecordAtItsOwnTime() {
    EngineChain chain = EngineChain.createFenced(1, 1, 1, 1);
    RangeRecord record = chain.signRecord(openPage(chain, 1), "y", 0);
    EngineState state = chain.getState();
    long deadlineMs = chain.getTimeMs() + 60_000;
    assertEquals(Optional.empty(), state.checkRecord(record, deadlineMs));
    assertEquals(Optional.of(RecordRefusal.NOTHING_NEW), state.checkRecord(record, deadlineMs + 1));
    assertEquals(Optional.empty(), state.checkRecord(record, deadlineMs - 1));
  }
}
