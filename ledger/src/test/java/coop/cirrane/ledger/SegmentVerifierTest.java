package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SegmentVerifier;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The tests never show the head of the rival branch, which thus stands for forged blocks. */
class SegmentVerifierTest {
  private static final TestNetwork NETWORK = TestNetwork.createModelled(1, 1, 1, 1);
  private static final TestChain CHAIN = new TestChain(NETWORK);
  private static final TestChain RIVAL = new TestChain(NETWORK);

  private final SegmentVerifier verifier = new SegmentVerifier(NETWORK.scheme());
  private final List<BlockHeader> pendingLinks = new ArrayList<>();
  private final ChainSegment genuine = readSegment(CHAIN, 1);
  private final ChainSegment rival = readSegment(RIVAL, 1);
  private final ChainSegment forged =
      new ChainSegment(rival.blocks(), rival.laterHeaders(), genuine.head());

  @BeforeAll
  static void buildBranches() {
    CHAIN.commitLongRunWithoutHeads();
    RIVAL.advanceTime(1);
    RIVAL.commitLongRunWithoutHeads();
  }

  private static ChainSegment readSegment(TestChain chain, long height) {
    return chain.store().readChain(height, 1 << 20).orElseThrow();
  }

  private boolean verifySegment(ChainSegment segment) {
    return verifier.verifySegment(segment, CHAIN.getState().epoch(), pendingLinks);
  }

  private void followLinks(ChainSegment first) {
    assertFalse(verifySegment(first));
    assertFalse(verifySegment(readSegment(CHAIN, pendingLinks.getLast().height())));
    assertTrue(verifySegment(readSegment(CHAIN, pendingLinks.getLast().height())));
    assertEquals(List.of(), pendingLinks);
  }

  @Test
  void provedLinksVerifyEverySegmentOfTheRun() {
    followLinks(genuine);
    for (long height : List.of(1L, 2L, 8_192L, 8_193L, 8_194L, 16_385L)) {
      assertTrue(
          verifySegment(CHAIN.store().readChain(height, 0).orElseThrow()), "height=" + height);
      assertTrue(verifySegment(readSegment(CHAIN, height)), "height=" + height);
    }
  }

  @Test
  void genuineLaterSegmentsProveNoForgedLink() {
    followLinks(forged);
    assertFalse(verifySegment(forged));
  }

  @Test
  void aProvedLinkAdmitsNoForgedBlockOrHead() {
    followLinks(genuine);
    assertFalse(verifySegment(forged));
    assertFalse(
        verifySegment(new ChainSegment(rival.blocks(), genuine.laterHeaders(), genuine.head())));
    Head forgedHead =
        new Head(rival.head().header(), genuine.head().signers(), genuine.head().signature());
    assertFalse(
        verifySegment(new ChainSegment(genuine.blocks(), genuine.laterHeaders(), forgedHead)));
    assertEquals(List.of(), pendingLinks);
  }
}
