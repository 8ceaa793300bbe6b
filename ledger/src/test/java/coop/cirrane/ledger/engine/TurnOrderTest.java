package coop.cirrane.ledger.engine;

import static coop.cirrane.ledger.TestNetwork.getNodeId;
import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Interleavings of queues, sweeps and boundaries, with bounds of one turn per block. */
class TurnOrderTest {
  private static final int ONE_TURN = PageDecider.TURN_WORK;
  private static final int UNBOUNDED = 1 << 20;

  private EngineChain chain;

  private void startChain(WorkLimits limits) {
    TestNetwork network =
        TestNetwork.createModelled(20, 20, 20, 20, 20).withRulesVersion(RulesVersion.FOURTH);
    chain = new EngineChain(network, new InMemoryLedgerStore(), limits);
    chain.commitFences(chain.listNodeIndexes());
  }

  private SignedProposal createWeightChange(int weight) {
    return chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(4), "" + weight);
  }

  @Test
  void aSecondBoundaryWeighsThePagesThatTheSweepHasPassed() {
    startChain(new WorkLimits(UNBOUNDED, UNBOUNDED, UNBOUNDED, ONE_TURN));
    for (int count = 0; count < 10; count++) {
      chain.vote(chain.openProposals(chain.createPlainProposal(60_000)), "y", 0, 1, 2);
    }
    chain.applyGovernance(createWeightChange(21));
    chain.applyGovernance(createWeightChange(1));

    List<DecidedProposal> decisions = chain.commitQueuedWork();

    assertEquals(10, decisions.size());
    assertEquals(3, decisions.getFirst().decision().count().orElseThrow().proposalNumber());
  }

  @Test
  void aGovernanceTurnAfterABoundaryHidesNoPageFromBeingWeighed() {
    startChain(new WorkLimits(ONE_TURN, UNBOUNDED, UNBOUNDED, ONE_TURN));
    for (int count = 0; count < 6; count++) {
      chain.openProposals(createWeightChange(30), chain.createPlainProposal(60_000));
    }
    long change = chain.openProposals(createWeightChange(1));
    chain.commitRecords(
        chain.signRecord(0, "-y".repeat(6) + "y", 0, 1, 2), chain.signRecord(change, "y", 3));

    assertEquals(6, chain.commitQueuedWork().size());
  }

  @Test
  void aChangedPageWaitsBehindTheQueueOnceAndCanLeaveTheStateMeanwhile() {
    startChain(new WorkLimits(UNBOUNDED, ONE_TURN, UNBOUNDED, UNBOUNDED));
    for (int count = 0; count < 8; count++) {
      chain.openProposals(chain.createPlainProposal(1_000));
    }
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      chain.vote(0, "y".repeat(8), nodeIndex);
    }
    List<byte[]> keys =
        EngineKeys.listKeys(
            StateTable.openActive(chain.store()),
            EngineKeys.DECISION_QUEUE.createKey(0),
            EngineKeys.VOTER.createKey(),
            100);
    assertEquals(8, keys.size());

    chain.advanceTime(1_001 + PageEdits.RETENTION_MS);
    assertEquals(8, chain.commitEmptyBlock().decisions().size());
    chain.advanceTime(1);
    assertEquals(List.of(), chain.commitQueuedWork());
  }

  @Test
  void aRecordWithLateAndOpenBallotsOnHotPagesIsPrompt() {
    startChain(WorkLimits.RULES);
    for (int count = 0; count < 60; count++) {
      chain.openProposals(chain.createPlainProposal(60_000));
    }
    chain.vote(0, "y".repeat(59), 0, 1, 2, 3);

    chain.vote(0, "y".repeat(60), 4);

    assertEquals(
        List.of(-1_990L, -2_000L, -2_000L),
        Stream.of(TokenBucket.values())
            .map(bucket -> chain.getState().getTokenWaitMs(bucket, 4, chain.getTimeMs()))
            .toList());
  }

  @Test
  void aRecordOnRemovedPagesAddsNothing() {
    startChain(WorkLimits.RULES);
    RangeRecord onOpening =
        chain.signRecord(chain.openProposals(chain.createPlainProposal(1)), "y", 0);
    chain.commitFences(1);
    RangeRecord onFence = chain.signRecord(0, "y", 1);
    for (int count = 0; count < 2; count++) {
      chain.advanceTime(PageEdits.RETENTION_MS);
      chain.commitEmptyBlock();
    }

    assertEquals(
        Optional.of(RecordRefusal.UNUSABLE_ANCHOR), chain.startBlock().addRecord(onOpening));
    assertEquals(Optional.of(RecordRefusal.NOTHING_NEW), chain.startBlock().addRecord(onFence));
  }
}
