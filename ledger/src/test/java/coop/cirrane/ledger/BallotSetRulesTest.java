package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.tally.TallyRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BallotSetRulesTest {
  private static final String RULE = ProposalType.DISPATCH_RULE;

  private final TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1));

  private Digest openRules(int count) {
    return chain.openBatch(
        IntStream.range(0, count)
            .mapToObj(index -> chain.createProposal(RULE, "key-" + index, "1"))
            .toArray(SignedProposal[]::new));
  }

  private String getChoices(Digest batch, int nodeIndex) {
    return chain.getState().findBatch(batch).orElseThrow().getRecordedChoices(nodeIndex).toString();
  }

  private boolean isAdmitted(BallotSet set) {
    return chain.startBlock(chain.getState()).addBallotSet(set);
  }

  @Test
  void oneSetDecidesInSeveralBatchesAndAFirstBallotStands() {
    Digest first = openRules(2);
    Digest second = openRules(3);
    chain.vote(first, "yn", 0, 1);
    chain.vote(second, "--y", 0, 1, 2);
    chain.recordSets(chain.signSet(3, Map.of(second, "n")));
    ExecutedBlock block =
        chain.recordSets(
            chain.signSet(2, Map.of(first, "y", second, "n-n")),
            chain.signSet(3, Map.of(second, "ya")));

    assertEquals(
        List.of(Outcome.PASSED, Outcome.REJECTED),
        block.decisions().stream().map(decided -> decided.decision().outcome()).toList());
    chain.restart();
    assertEquals(List.of("n-y", "na-"), List.of(getChoices(second, 2), getChoices(second, 3)));
  }

  @Test
  void ignoresLeavesOfUnknownBatchesAndRefusesASetThatAddsNothing() {
    Digest batch = openRules(2);
    assertFalse(isAdmitted(chain.signSet(0, Map.of(Digest.ZERO, "y"))));
    assertFalse(isAdmitted(chain.signSet(0, Map.of(batch, "y-y"))));
    BallotSet set = chain.signSet(0, Map.of(Digest.ZERO, "y", batch, "-n"));
    assertFalse(isAdmitted(new BallotSet(4, set.leaves(), set.signature())));

    assertEquals(
        List.of(batch),
        chain.recordSets(set).addedBallots().stream().map(AddedBallots::openingHash).toList());
    assertEquals("-n", getChoices(batch, 0));
    assertFalse(isAdmitted(set));
  }

  @Test
  void aBlockWithAForgedSetOrLateRecordHasInvalidSignatures() {
    Digest batch = openRules(1);
    Epoch epoch = chain.getState().epoch();
    BallotSet set = chain.signSet(0, Map.of(batch, "y"));
    LateBallots late = chain.network().signLateBallots(epoch, 0, 0, batch, Choice.NO);
    assertTrue(chain.verifyBody(epoch, BlockBody.ofBallotSets(List.of(set), List.of(late))));
    assertFalse(
        chain.verifyBody(
            epoch,
            BlockBody.ofBallotSets(
                List.of(new BallotSet(1, set.leaves(), set.signature())), List.of())));
    assertFalse(
        chain.verifyBody(
            epoch,
            BlockBody.ofBallotSets(
                List.of(), List.of(new LateBallots(0, 1, late.items(), late.signature())))));
  }

  @Test
  void limitsASignersSetsByItsTokensAndChargesUnusedBytes() {
    Digest batch = openRules(600);
    int burstCount = (int) (BallotLimits.BURST_MS / BallotLimits.MIN_TOKEN_INTERVAL_MS) + 1;
    Map<Digest, String> padding =
        Map.of(Digest.ZERO, "y".repeat(4_000), new Digest(0, 0, 0, 1), "y".repeat(4_000));
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertEquals(burstCount, fillWithSets(builder, batch, 0, 0, Map.of()));
    assertEquals(
        Math.ceilDiv(burstCount, BallotLimits.MAX_TOKENS_PER_RECORD),
        fillWithSets(builder, batch, 1, 0, padding));
    chain.commit(builder.build());

    chain.restart();
    assertEquals(
        0, fillWithSets(chain.startBlock(chain.getState()), batch, 0, burstCount, Map.of()));
    chain.advanceTime(5 * BallotLimits.MIN_TOKEN_INTERVAL_MS);
    assertEquals(
        5, fillWithSets(chain.startBlock(chain.getState()), batch, 0, burstCount, Map.of()));
  }

  private int fillWithSets(
      LegacyBlockBuilder builder,
      Digest batch,
      int nodeIndex,
      int firstPosition,
      Map<Digest, String> padding) {
    Map<Digest, String> leaves = new HashMap<>(padding);
    for (int count = 0; ; count++) {
      leaves.put(batch, "-".repeat(firstPosition + count) + "y");
      if (!builder.addBallotSet(chain.signSet(nodeIndex, leaves))) {
        return count;
      }
    }
  }

  @Test
  void compactsTheRowsOfABatchAndReloadsTheSameTally() {
    int size = TallyRows.MAX_ROW_COUNT + 10;
    Digest batch = openRules(size);
    chain.vote(batch, "a" + "-".repeat(size - 1), 2, 3);
    for (int position = 0; position < size; position++) {
      chain.advanceTime(BallotLimits.MIN_TOKEN_INTERVAL_MS);
      chain.recordSets(chain.signSet(position % 2, Map.of(batch, "-".repeat(position) + "y")));
    }
    int[] rowCount = {0};
    StateTable.openActive(chain.store())
        .scanState(
            StateKeys.forBallotRecords(1, 0),
            StateKeys.forBallotRecords(2, 0),
            (_, _) -> ++rowCount[0] > 0);
    assertEquals(11, rowCount[0]);

    chain.restart();
    assertEquals("y-".repeat(size / 2), getChoices(batch, 0));
    assertEquals("a" + "-".repeat(size - 1), getChoices(batch, 3));
    assertEquals(
        1, chain.getState().findBatch(batch).orElseThrow().getRecordedWeight(size - 1, Choice.YES));
  }

  @Test
  void recordsEachLateRecordOnceAndChangesNoEntry() {
    Epoch epoch = chain.getState().epoch();
    LateBallots first = chain.network().signLateBallots(epoch, 1, 0, Digest.ZERO, Choice.NO);
    LateBallots second = chain.network().signLateBallots(epoch, 1, 1, Digest.ZERO, Choice.NO);
    ExecutedBlock block =
        chain.commitBlock(
            builder -> {
              assertFalse(builder.addLateBallots(second));
              assertTrue(builder.addLateBallots(first));
            });

    assertEquals(List.of(), block.entries());
    chain.restart();
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertFalse(builder.addLateBallots(first));
    assertTrue(builder.addLateBallots(second));
  }

  @Test
  void keepsTheTallyOfADecidedBatchInMemoryUntilItCloses() {
    Digest batch = openRules(2);
    chain.vote(batch, "yy", 0, 1, 2);
    chain.advanceTime(LedgerLimits.LATE_SHEET_INTERVAL_MS - 100);
    chain.commitEmptyBlock();

    assertFalse(chain.getState().findBatch(batch).orElseThrow().hasOpenProposals());
    assertTrue(chain.getState().findBatch(batch).orElseThrow().isTallyLoaded());
  }

  @Test
  void version1RefusesSetsAndLateRecordsAndKeepsItsCapOnLaterSheets() {
    TestChain old = TestChain.createVersion1(TestNetwork.createModelled(1, 1, 1, 1));
    int size = LedgerLimits.MAX_LATER_SHEETS_PER_SIGNER + 2;
    Digest batch =
        old.openBatch(
            Stream.generate(() -> old.createProposal(RULE, "key", "1"))
                .limit(size)
                .toArray(SignedProposal[]::new));
    LegacyBlockBuilder builder = old.startBlock(old.getState());
    assertFalse(builder.addBallotSet(old.signSet(0, Map.of(batch, "y"))));
    assertFalse(
        builder.addLateBallots(
            old.network().signLateBallots(old.getState().epoch(), 0, 0, batch, Choice.NO)));
    for (int count = 1; count <= size; count++) {
      String choices = "y".repeat(count) + "-".repeat(size - count);
      assertEquals(count < size, builder.addBallots(batch, old.signSheet(batch, choices, 0)));
    }

    String all = "y".repeat(size);
    Block split =
        Block.create(
            BlockBody.ofBallots(
                List.of(
                    new BatchBallots(batch, List.of(old.signSheet(batch, all, 0))),
                    new BatchBallots(batch, List.of(old.signSheet(batch, all, 1))))),
            _ -> builder.build().block().header());
    assertEquals(
        "the body lists one batch twice",
        assertThrows(InvalidBlockException.class, () -> old.ledger().execute(old.getState(), split))
            .getMessage());
  }
}
