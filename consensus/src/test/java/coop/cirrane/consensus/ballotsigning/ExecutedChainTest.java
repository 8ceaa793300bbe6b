package coop.cirrane.consensus.ballotsigning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.range.Fence;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineChain;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The signer follows blocks that the ledger has executed, and the ledger takes what it signs. */
class ExecutedChainTest {
  private static final int NODE_INDEX = 4;

  private final BallotSignerFixture fixture = new BallotSignerFixture();
  private final EngineChain chain = new EngineChain(fixture.network, new InMemoryLedgerStore());

  private BlockHeader getHeadHeader() {
    return chain.getHeader(chain.getState().height());
  }

  private void finalizeHead() {
    long size = getHeadHeader().extension().orElseThrow().headerCount();
    List<Digest> peaks = new ArrayList<>();
    for (int level = Long.SIZE - 1; level >= 0; level--) {
      if (((size >>> level) & 1) == 1) {
        peaks.add(chain.getHeaderLog().getNode(level, (size >>> level) - 1));
      }
    }
    fixture.expectDone(
        new BallotRequest.Finalize(chain.store().findLatestHead().orElseThrow(), peaks));
  }

  /** Takes the steps of a starting node. */
  private void restartSigner() {
    fixture.restart();
    for (long epoch = fixture.getStatus().epoch(); epoch < chain.getSnapshot().epoch(); epoch++) {
      fixture.expectDone(
          new BallotRequest.CloseEpoch(chain.store().findTransition(epoch).orElseThrow()));
    }
    Digest previousNonce = chain.getState().voters().getVoter(NODE_INDEX).nonce();
    Fence fence =
        ((BallotResult.SignedFence) fixture.process(new BallotRequest.SignFence(previousNonce)))
            .fence();
    Block block = chain.commitBlock(executor -> assertTrue(executor.addFence(fence))).block();
    finalizeHead();
    fixture.expectDone(new BallotRequest.ConfirmFence(block));
    long size = getHeadHeader().extension().orElseThrow().headerCount();
    for (long height : fixture.getStatus().unresolvedHeights()) {
      BlockHeader header = chain.getHeader(height);
      long leafIndex = header.extension().orElseThrow().headerCount();
      fixture.expectDone(
          new BallotRequest.AddFinalHeader(
              header, chain.getHeaderLog().proveInclusion(leafIndex, size)));
    }
  }

  private BallotResult sign(long number, String choices) {
    return fixture.process(
        new BallotRequest.SignRecord(
            chain.findAnchor(number, NODE_INDEX),
            EngineChain.parseChoices(number, choices),
            false));
  }

  @Test
  void aChoiceSurvivesAKeyRotationAndDecidesItsProposal() {
    restartSigner();
    chain.commitFences(0, 1, 2, 3);
    fixture.expectDone(new BallotRequest.AddHeader(getHeadHeader()));
    long number = chain.openProposals(chain.createPlainProposal(60_000));
    fixture.expectDone(new BallotRequest.AddHeader(getHeadHeader()));
    chain.commitRecords(((BallotResult.SignedRecord) sign(number, "y")).record());

    chain.applyGovernance(chain.createKeyChange(BallotSignerFixture.NODE_ID, "next"));
    fixture.keyId = "next";
    restartSigner();
    assertEquals(List.of(), chain.vote(number, "y", 0, 1, 2).entries());
    assertInstanceOf(BallotResult.Contradiction.class, sign(number, "n"));

    BlockOutcome outcome =
        chain.commitRecords(((BallotResult.SignedRecord) sign(number, "y")).record());
    assertEquals(1, outcome.entries().size());
    assertEquals(Outcome.PASSED, outcome.decisions().getFirst().decision().outcome());
  }
}
