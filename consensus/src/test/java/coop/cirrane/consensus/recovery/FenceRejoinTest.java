package coop.cirrane.consensus.recovery;

import static coop.cirrane.consensus.recovery.RecoveryFixture.ALL_NODES;
import static coop.cirrane.consensus.recovery.RecoveryFixture.SMALL_QUORUM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.engine.EngineBuilder;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** From rules version 4 on, a node rejoins with its fence. */
class FenceRejoinTest {
  private final RecoveryFixture node = new RecoveryFixture(RulesVersion.FOURTH);

  private void commitFence(Fence fence, boolean hasHead) {
    node.commitBlock(
        node.buildBlock(
            1, builder -> assertTrue(((EngineBuilder) builder).executor().addFence(fence))),
        hasHead);
    node.runCallbacks();
  }

  private void submitFence() {
    node.start(List.of());
    node.answer(ALL_NODES);
    node.runRounds(2);
    assertEquals(1, Set.copyOf(node.fences).size());
    assertEquals(List.of(), node.submissions);
  }

  @Test
  void signsAfterTheWindowOfTheHeadThatCoversItsFence() {
    submitFence();
    node.commitBlock(_ -> {});
    node.nullifyWindow();
    commitFence(node.fences.getLast(), false);
    node.nullifyWindow();
    assertFalse(node.recovery.isComplete());

    node.commitBlock(_ -> {});
    node.nullifyWindow();
    assertTrue(node.recovery.isComplete());
  }

  @Test
  void aFenceOfAnEarlierProcessProvesNothing() {
    submitFence();
    commitFence(node.signFence(Digest.ZERO), true);
    node.nullifyWindow();
    assertFalse(node.recovery.isComplete());
  }

  @Test
  void aLaggingNodeSubmitsNoFence() {
    node.start(List.of());
    for (long view = 100; !CatchUpRules.isLagging(node.certificates); view++) {
      node.certificates.add(
          node.createCertificate(
              new Statement(VoteKind.FINALIZE, view, new Digest(view, 0, 0, 0)), 1, 2, 3, 4, 5));
    }
    node.answer(ALL_NODES);
    node.runRounds(2);
    assertEquals(List.of(), node.fences);
  }

  /** The node has voted with the stale journal since it drew that nonce. */
  @Test
  void aFenceFromBeforeTheJournalProvedStaleProvesNothing() {
    node.resume();
    Fence earlier = node.fences.getLast();
    node.recovery.checkCertificate(
        node.createCertificate(Statement.createNullify(0), SMALL_QUORUM));
    assertFalse(node.recovery.isComplete());
    commitFence(earlier, true);
    node.nullifyWindow();
    assertFalse(node.recovery.isComplete());
  }

  /** The upgrade is a block of parts in an epoch that still has rejoin records. */
  @Test
  void aBlockOfPartsHoldsNoRejoinRecord() {
    submitFence();
    Block block =
        node.buildBlock(
                1,
                builder ->
                    assertTrue(
                        ((EngineBuilder) builder).executor().addFence(node.fences.getLast())))
            .block();
    RejoinSubmitter submitter =
        new RejoinSubmitter(
            new EpochParts(
                node.context,
                node.certificates,
                new BlockTree(node.chain.ledger(), node.certificates, (_, _) -> {}),
                node::submitRejoin,
                (_, _) -> {},
                () -> {}));
    submitter.onCommitted(block);
    assertFalse(submitter.isCommitted());
  }
}
