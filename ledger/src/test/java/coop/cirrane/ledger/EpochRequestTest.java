package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.state.EpochRequests;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EpochRequestTest {
  private TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1));
  private int keyCount;

  private Rejoin createRequest(int nodeIndex) {
    byte[] message =
        Rejoin.toSignedBytes(chain.getState().epoch().id(), Rejoin.EPOCH_REQUEST_NONCE);
    return new Rejoin(
        nodeIndex,
        Rejoin.EPOCH_REQUEST_NONCE,
        chain.network().getEd25519Signer(TestNetwork.getNodeId(nodeIndex)).sign(message));
  }

  private void openProposal() {
    chain.openBatch(chain.createProposal("dispatch_rule", "key-" + keyCount++, "1"));
  }

  /** Returns whether a block took the request, and then commits the boundary. */
  private boolean requestEpoch(int nodeIndex) {
    openProposal();
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    if (!builder.addRejoin(createRequest(nodeIndex))) {
      return false;
    }
    chain.commit(builder.build());
    chain.restart();
    assertTrue(chain.getState().hasQueuedWork());
    assertTrue(chain.commitEmptyBlock().block().header().closesEpoch());
    return true;
  }

  @Test
  void aRequestEndsTheEpochAndChangesNoWeight() {
    Snapshot before = chain.getState().epoch().snapshot();
    assertTrue(requestEpoch(1));
    Snapshot after = chain.getState().epoch().snapshot();
    assertEquals(before.epoch() + 1, after.epoch());
    assertEquals(before.nodes(), after.nodes());
    assertFalse(chain.commitEmptyBlock().block().header().closesEpoch());
    assertEquals(1, chain.getState().getOpenProposalCount());
  }

  @Test
  void aRequestNeedsAnOpenProposalAndABlockHoldsOnlyOne() {
    assertFalse(chain.startBlock(chain.getState()).addRejoin(createRequest(1)));
    openProposal();
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertTrue(builder.addRejoin(createRequest(1)));
    assertFalse(builder.addRejoin(createRequest(2)));
  }

  @Test
  void allNodesTogetherGetThreeEpochsAndThenOneADay() {
    chain = new TestChain(chain.network().withRulesVersion(RulesVersion.SECOND));
    for (int index = 0; index < EpochRequests.BURST_COUNT; index++) {
      assertTrue(requestEpoch(index));
    }
    assertFalse(requestEpoch(3));
    chain.advanceTime(EpochRequests.REFILL_MS - 60_000);
    assertFalse(requestEpoch(3));
    chain.advanceTime(60_000);
    assertTrue(requestEpoch(3));
    assertFalse(requestEpoch(0));
  }

  @Test
  void aNodeThatEmptiesTheSharedBucketCannotTakeAnotherNodesReserve() {
    long intervalMs = Duration.ofMinutes(5).toMillis();
    for (int count = 0; count <= EpochRequests.BURST_COUNT; count++) {
      assertTrue(requestEpoch(0));
    }
    chain.advanceTime(intervalMs - 10_000);
    assertFalse(requestEpoch(1));
    chain.advanceTime(10_000);
    assertFalse(requestEpoch(0));
    assertTrue(requestEpoch(1));
    chain.advanceTime(intervalMs);
    assertFalse(requestEpoch(1));

    chain.advanceTime(EpochRequests.REFILL_MS - 2 * intervalMs - 60_000);
    assertFalse(requestEpoch(0));
    chain.advanceTime(60_000);
    assertTrue(requestEpoch(0));
    assertFalse(requestEpoch(1));
  }

  @Test
  void aReserveRefillsAfterAYear() {
    for (int count = 0; count <= EpochRequests.BURST_COUNT; count++) {
      assertTrue(requestEpoch(0));
    }
    chain.advanceTime(Duration.ofDays(365).toMillis() - 60_000);
    for (int count = 0; count < EpochRequests.BURST_COUNT; count++) {
      assertTrue(requestEpoch(0));
    }
    assertFalse(requestEpoch(0));
    chain.advanceTime(60_000);
    assertTrue(requestEpoch(0));
    assertFalse(requestEpoch(0));
  }
}
