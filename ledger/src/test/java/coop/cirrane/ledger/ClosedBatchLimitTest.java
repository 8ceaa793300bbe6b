package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.ledger.state.ChainState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosedBatchLimitTest {
  private TestChain chain = new TestChain(TestNetwork.createModelled(10, 10, 10, 10, 10));

  private void decideBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      chain.approveProposals(chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1"));
    }
  }

  private int getBatchCount() {
    return ((ChainState) chain.getState()).batches.byHeight().size();
  }

  private void assertExcessIsClosedInSecondBlock(int excessCount) {
    assertEquals(LedgerLimits.MAX_CLOSED_BATCHES_PER_BLOCK + excessCount, getBatchCount());
    chain.commitEmptyBlock();
    assertEquals(excessCount, getBatchCount());
    chain.commitEmptyBlock();
    assertEquals(0, getBatchCount());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void limitsBatchesClosedAfterTheLateSheetInterval(int excessCount) {
    decideBatches(LedgerLimits.MAX_CLOSED_BATCHES_PER_BLOCK + excessCount);
    chain.advanceTime(LedgerLimits.LATE_SHEET_INTERVAL_MS);
    chain.commitEmptyBlock();
    chain.advanceTime(1);
    assertExcessIsClosedInSecondBlock(excessCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void limitsBatchesClosedAfterAVersion1EpochChange(int excessCount) {
    chain = TestChain.createVersion1(chain.network());
    decideBatches(LedgerLimits.MAX_CLOSED_BATCHES_PER_BLOCK + excessCount - 1);
    chain.approveProposals(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "11"));
    assertEquals(1, chain.commitEmptyBlock().state().epoch().number());
    assertExcessIsClosedInSecondBlock(excessCount);
  }
}
