package coop.cirrane.ledger.engine;

import static coop.cirrane.ledger.TestNetwork.getNodeId;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.quota.OpenLimits;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateTable;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on a block's work, and that no outcome depends on them. */
class BacklogRulesTest {
  private static final int ATOMIC_COUNT = 30;

  private final EngineChain chain = EngineChain.createFenced(20, 20, 20, 20, 20);

  /** Opens a page whose decisions take the main queue ten blocks. */
  private long openAtomicProposals(long deadlineIntervalMs) {
    SignedProposal[] proposals = new SignedProposal[ATOMIC_COUNT];
    Arrays.setAll(
        proposals,
        index ->
            chain
                .network()
                .createProposal(
                    IntStream.range(0, Limits.MAX_CHANGES_PER_PROPOSAL)
                        .mapToObj(
                            key ->
                                new KeyChange(
                                    ProposalType.DISPATCH_RULE,
                                    "" + key,
                                    "" + index,
                                    Proposal.ANY_VERSION))
                        .toList(),
                    "",
                    OptionalLong.empty(),
                    chain.getTimeMs() + deadlineIntervalMs));
    return chain.openProposals(proposals);
  }

  private long openPlainPage(int size, long deadlineIntervalMs) {
    SignedProposal[] proposals = new SignedProposal[size];
    Arrays.setAll(proposals, _ -> chain.createPlainProposal(deadlineIntervalMs));
    return chain.openProposals(proposals);
  }

  private void commitUntilCold() {
    for (int count = 0; count < 130; count++) {
      chain.advanceTime(100);
      chain.commitEmptyBlock();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"weight", "ban", "keys"})
  void timelyBallotsPassAfterTheDeadlineUnderTheSnapshotOfThatTime(String changeKind) {
    long number = openAtomicProposals(1_000);
    long change =
        chain.openProposals(
            switch (changeKind) {
              case "weight" -> chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(4), "39");
              case "ban" -> chain.createProposal(ProposalType.NODE_BAN, getNodeId(0), "\"x\"");
              default -> chain.createKeyChange(getNodeId(0), "rotated");
            });
    long deadlineMs = chain.getTimeMs() + 1_000;

    BlockOutcome recording = chain.vote(number, "y".repeat(ATOMIC_COUNT + 1), 0, 1, 2, 3);
    assertEquals(
        change, recording.decisions().getFirst().decision().count().orElseThrow().proposalNumber());
    chain.advanceTime(1_001);
    chain.commitEmptyBlock();
    chain.restart();
    List<DecidedProposal> overdue = chain.commitQueuedWork();

    assertFalse(overdue.isEmpty());
    for (DecidedProposal decided : overdue) {
      Entry.Decision.Count count = decided.decision().count().orElseThrow();
      assertEquals(Outcome.PASSED, decided.decision().outcome());
      assertEquals(80, decided.decision().yesWeight());
      assertEquals(
          Entry.Decision.hashBallots(TestNetwork.parseChoices("yyyy-")),
          decided.decision().ballotsHash());
      assertEquals(
          List.of(1L, 0L, deadlineMs),
          List.of(decided.entry().epoch(), count.weightEpoch(), count.countedMs()));
    }
    assertEquals(
        ATOMIC_COUNT,
        chain.getState().findValue(ProposalType.DISPATCH_RULE, "0").orElseThrow().version());
  }

  @Test
  void aQueuedPageKeepsItsPositionAndDelaysNoExpiry() {
    long atomic = openAtomicProposals(60_000);
    long plain = openPlainPage(1, 60_000);
    long expiring = openPlainPage(1, 10);
    chain.vote(atomic, "y".repeat(ATOMIC_COUNT), 0, 1, 2, 3);
    chain.advanceTime(11);

    BlockOutcome second =
        chain.commitRecords(
            chain.signRecord(plain, "y", 0, 1, 2, 3),
            chain.signRecord(atomic, "n".repeat(ATOMIC_COUNT), 4));
    chain.restart();
    List<DecidedProposal> rest = chain.commitQueuedWork();

    assertTrue(
        second.decisions().stream()
            .anyMatch(
                decided -> decided.decision().count().orElseThrow().proposalNumber() == expiring));
    assertTrue(second.decisions().size() <= 10, "decided " + second.decisions().size());
    assertEquals(plain, rest.getLast().decision().count().orElseThrow().proposalNumber());
    assertEquals(0, chain.getState().getOpenProposalCount());
  }

  @Test
  void aSweepIsBoundedAndReachesEveryPageDespiteFurtherBoundaries() {
    int pageCount = 400;
    for (int index = 0; index < pageCount; index++) {
      chain.advanceTime(20);
      chain.vote(openPlainPage(1, 600_000), "y", 0, 1, 2);
    }
    long restoring =
        chain.openProposals(chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(3), "21"));
    chain.applyGovernance(chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(0), "21"));
    assertEquals(1, chain.vote(restoring, "y", 0, 1, 2, 3).decisions().size());
    chain.commitEmptyBlock();
    chain.applyGovernance(chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(4), "1"));

    int firstCount = chain.commitEmptyBlock().decisions().size();

    assertTrue(firstCount > 0 && firstCount < pageCount / 2, "decided " + firstCount);
    assertEquals(pageCount - firstCount, chain.commitQueuedWork().size());
  }

  @Test
  void aBacklogOfExpiriesIsBoundedAndComplete() {
    for (int index = 0; index < 3; index++) {
      openPlainPage(Limits.MAX_BATCH_SIZE, 1_000);
    }
    chain.advanceTime(1_000);
    assertFalse(chain.getState().hasDueExpiry(chain.getTimeMs()));
    chain.advanceTime(1);

    int firstCount = chain.commitEmptyBlock().decisions().size();

    assertTrue(firstCount <= 8_192, "expired " + firstCount);
    assertEquals(3 * Limits.MAX_BATCH_SIZE - firstCount, chain.commitQueuedWork().size());
  }

  @Test
  void lateBallotsUseNeitherTheTokensNorTheCapacityOfOpenOnes() {
    int size = 400;
    long decided = openPlainPage(size, 60_000);
    chain.vote(decided, "y".repeat(size), 0, 1, 2, 3);
    long open = openPlainPage(size, 60_000);
    BlockExecutor block = chain.startBlock();

    for (long first : new long[] {decided, open}) {
      int count = 0;
      while (block.addRecord(chain.signRecord(first + count, "y", 4)).isEmpty()) {
        count++;
      }
      assertEquals(1 + BallotLimits.BURST_MS / BallotLimits.MIN_TOKEN_INTERVAL_MS, count);
      assertEquals(
          Optional.of(RecordRefusal.NO_TOKEN),
          block.addRecord(chain.signRecord(first + count, "y", 4)));
    }
    chain.commit(block.build(chain.getState().view() + 1, 0));
    assertEquals(10, chain.getState().getTokenWaitMs(TokenBucket.LATE, 4, chain.getTimeMs()));
  }

  @Test
  void theColdPagesOfABlockAreBounded() {
    int pageCount = 1_000;
    for (int index = 0; index < pageCount; index++) {
      openPlainPage(1, 600_000);
    }
    commitUntilCold();
    int pageLoad = chain.getState().findPage(0).orElseThrow().layout().getLoad(5);
    int maxCount = (int) (RecordBudget.OPEN_LIMITS.coldLoad() / pageLoad);
    BlockExecutor block = chain.startBlock();

    assertEquals(
        Optional.of(RecordRefusal.TOO_LARGE),
        block.addRecord(chain.signRecord(0, "y".repeat(maxCount + 1), 0)));
    assertEquals(Optional.empty(), block.addRecord(chain.signRecord(0, "y".repeat(maxCount), 0)));
    assertEquals(Optional.empty(), block.addRecord(chain.signRecord(0, "y".repeat(maxCount), 1)));
    assertEquals(
        Optional.of(RecordRefusal.BLOCK_FULL), block.addRecord(chain.signRecord(maxCount, "y", 2)));
    assertEquals(
        2L * maxCount, chain.commit(block.build(chain.getState().view() + 1, 0)).ballotCount());
    assertTrue(
        chain.getState().getTokenWaitMs(TokenBucket.BACKLOG, 0, chain.getTimeMs())
            > chain.getState().getTokenWaitMs(TokenBucket.PROMPT, 0, chain.getTimeMs()));
  }

  @Test
  void aPageWritesItsTallyOnceHoweverManyBlocksVoteOnIt() {
    long number = openPlainPage(100, 60_000);
    for (int position = 0; position < 100; position++) {
      chain.vote(number + position, "y", 0);
    }
    commitUntilCold();

    byte[] key =
        ((StateChange.Delete)
                StateTable.openActive(chain.store())
                    .createDelete(EngineKeys.PAGE_TALLY.createKey(99)))
            .key();
    assertEquals(
        1,
        chain.listOutcomes().stream()
            .flatMap(outcome -> outcome.stateChanges().stream())
            .filter(
                change -> change instanceof StateChange.Put put && Arrays.equals(put.key(), key))
            .count());
  }

  @Test
  void noQuotaCountsBatches() {
    for (int index = 0; index <= OpenLimits.BATCHES.perMemberAndType(); index++) {
      openPlainPage(1, 60_000);
    }
    assertEquals(
        OpenLimits.BATCHES.perMemberAndType() + 1, chain.getState().getOpenProposalCount());
  }

  @Test
  void aBodyTakesNoInputBeyondItsLastPart() {
    BlockExecutor block = chain.startBlock();
    for (int count = 0; count < PartsBody.MAX_PART_COUNT; count++) {
      assertEquals(count == 0 ? 0 : 1, block.sealParts().size());
      assertEquals(Optional.empty(), block.addProposal(chain.createPlainProposal(1_000)));
    }

    assertFalse(block.addFence(chain.signFence(0)));
    assertEquals(Optional.empty(), block.addProposal(chain.createPlainProposal(1_000)));
    BlockOutcome outcome = chain.commit(block.build(chain.getState().view() + 1, 0));
    assertEquals(PartsBody.MAX_PART_COUNT, outcome.block().getParts().size());
  }
}
