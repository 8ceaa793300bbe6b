package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.TransitionPages;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.TransitionRange;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineChain;
import java.io.ByteArrayOutputStream;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A response reads a bounded part of the chain of epochs at a time. */
class ProofBodyTest {
  private static final int EPOCH_COUNT = 60;

  private final Head head = createClosingHead();
  private int readCount;

  /** A page holds 16 of them. */
  private final List<EpochTransition> transitions =
      new TransitionRange(0, EPOCH_COUNT, this::readTransition);

  private static Head createClosingHead() {
    EngineChain chain = EngineChain.createFenced(25, 25, 25, 25);
    chain.applyGovernance(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "26"));
    return chain.store().findTransition(0).orElseThrow().closingHead();
  }

  private EpochTransition readTransition(long epoch) {
    readCount++;
    return new EpochTransition(
        head, Collections.nCopies(1_000, new SnapshotChange.RemoveNode("node-" + epoch)));
  }

  @Test
  void anAbridgedListReadsOnlyItsPage() {
    assertEquals(17, TransitionPages.abridgeList(transitions).size());
    assertEquals(18, readCount);
  }

  @Test
  void theChunksOfALongListAreItsJson() {
    HeadResponse proof = HeadResponse.create(head, transitions);
    var chunks = (ApiResponse.JsonChunks) ProofBody.createResponse(proof);
    assertEquals(18, readCount);

    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (byte[] chunk = chunks.source().readChunk();
        chunk.length > 0;
        chunk = chunks.source().readChunk()) {
      assertTrue(chunk.length < 256 << 10, "chunk.length=" + chunk.length);
      body.writeBytes(chunk);
    }
    assertEquals(18 + EPOCH_COUNT, readCount);
    assertArrayEquals(Json.toBytes(proof), body.toByteArray());
  }
}
