package coop.cirrane.ledger;

import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static coop.cirrane.core.epoch.ProposalType.WEIGHT_CHANGE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.RulesVersion;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistorySearchCostTest {
  private static final int BATCH_COUNT = 40;
  private static final int VOTER_COUNT = 10;

  /** Delayed votes put ballots on each batch into each block. */
  @Test
  void aSearchReadsEachBlockOnceForAllCarriedBatches() {
    var store = new InMemoryLedgerStore();
    var network = TestNetwork.createModelled(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 25, 25, 25, 25);
    var chain = new TestChain(network.withRulesVersion(RulesVersion.THIRD), store);
    Map<Digest, String> choicesByBatch = new HashMap<>();
    for (int index = 0; index < BATCH_COUNT; index++) {
      choicesByBatch.put(
          chain.openBatch(chain.createProposal(DISPATCH_RULE, "k" + index, "1")), "y");
    }
    for (int nodeIndex = 0; nodeIndex < VOTER_COUNT; nodeIndex++) {
      chain.recordSets(chain.signSet(nodeIndex, choicesByBatch));
    }
    chain.approveProposals(chain.createProposal(WEIGHT_CHANGE, TestNetwork.getNodeId(0), "2"));
    chain.commitEmptyBlock();
    choicesByBatch.replaceAll((_, _) -> "n");
    long height = chain.recordSets(chain.signSet(1, choicesByBatch)).block().header().height();

    assertEquals(1, chain.ledger().findChoiceConflicts(height).size());
    assertTrue(
        store.historyBlockReadCount <= height + VOTER_COUNT,
        store.historyBlockReadCount + " reads of " + height + " blocks");
  }
}
