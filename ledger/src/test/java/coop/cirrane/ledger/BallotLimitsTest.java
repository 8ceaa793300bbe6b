package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.quota.ByteBudgets;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.tally.SignerBudgets;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.tally.TallyCache;
import coop.cirrane.ledger.tally.TallyRows;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The limits on ballots decide which blocks are valid, so each is tried at its value and beyond.
 */
class BallotLimitsTest {
  private static final int[] ALL_NODES = {0, 1, 2, 3};

  private TestChain chain = new TestChain(createNetwork(4));

  @Test
  void setsShareTheLimitOnBatchesWithSheets() {
    List<Digest> batches = openBatches(BallotLimits.MAX_BATCHES_PER_BLOCK + 1, 1);
    LegacyBlockBuilder builder = startBlock();
    for (Digest batch : batches.subList(3, batches.size())) {
      assertTrue(addSheet(builder, batch, "y", 0));
    }

    assertFalse(builder.addBallotSet(signSet(1, batches.subList(0, 3))));
    assertTrue(builder.addBallotSet(signSet(1, batches.subList(0, 2))));
    assertTrue(builder.addBallotSet(signSet(2, batches.subList(0, 2))));
    assertFalse(builder.addBallotSet(signSet(3, batches.subList(2, 3))));
  }

  @Test
  void aFullBlockTakesFurtherSheetsOfItsBatchesAndCountsTheirLoadOnce() {
    int size = Limits.MAX_BATCH_SIZE;
    List<Digest> batches = openBatches(BallotLimits.MAX_LOAD_PER_BLOCK / size + 1, size);
    List<Digest> fitting = batches.subList(1, batches.size());
    LegacyBlockBuilder builder = startBlock();

    assertFalse(startBlock().addBallotSet(signSet(0, batches)));
    assertTrue(startBlock().addBallotSet(signSet(0, fitting)));
    for (Digest batch : fitting) {
      assertTrue(addSheet(builder, batch, "y".repeat(size), 0));
      assertTrue(addSheet(builder, batch, "y".repeat(size), 1));
    }
  }

  @Test
  void theLoadOfABatchIncludesItsDecidedPositions() {
    int size = Limits.MAX_BATCH_SIZE;
    List<Digest> batches = openBatches(BallotLimits.MAX_LOAD_PER_BLOCK / size + 1, size);
    chain.vote(batches.getFirst(), "y".repeat(size), 0, 1, 2);
    LegacyBlockBuilder builder = startBlock();

    assertEquals(
        batches.size() - 1,
        countAdmitted(
            index -> addSheet(builder, batches.reversed().get(index), "y".repeat(size), 3)));
  }

  @Test
  void version1LimitsTheBatchesAndTheirOpenProposals() {
    chain = TestChain.createVersion1(createNetwork(4));
    int size = Limits.MAX_BATCH_SIZE;
    int largeCount = LedgerLimits.MAX_VOTED_PROPOSALS_PER_BLOCK / size;
    List<Digest> large = openBatches(largeCount + 1, size);
    List<Digest> small = openBatches(LedgerLimits.MAX_VOTED_BATCHES_PER_BLOCK + 1, 1);
    chain.vote(large.getFirst(), "y".repeat(size), 0, 1, 2);
    LegacyBlockBuilder ofSmall = startBlock();
    LegacyBlockBuilder ofLarge = startBlock();

    assertEquals(
        small.size() - 1, countAdmitted(index -> addSheet(ofSmall, small.get(index), "y", 3)));
    large.forEach(batch -> assertTrue(addSheet(ofLarge, batch, "y".repeat(size), 3)));
    assertFalse(addSheet(ofLarge, small.getFirst(), "y", 3));
  }

  @Test
  void setsAndLateRecordsEachCostOneVerification() {
    chain = new TestChain(createNetwork(64));
    Digest batch = openBatches(1, 100).getFirst();
    LegacyBlockBuilder builder = startBlock();
    assertTrue(builder.addLateBallots(signLateBallots(0, 0)));

    int setCount =
        countAdmitted(
            index ->
                builder.addBallotSet(
                    chain.signSet(index % 64, Map.of(batch, "-".repeat(index / 64) + "y"))));

    assertEquals(LedgerLimits.MAX_BALLOT_COST - 1, setCount);
    assertFalse(builder.addLateBallots(signLateBallots(1, 0)));
  }

  /** An opening hash is written once per block, however many sets name it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void setsAndLateRecordsFillTheBallotBytes(boolean sharesHashes) {
    chain = new TestChain(createNetwork(512));
    Digest batch = openBatches(1, 1).getFirst();
    LegacyBlockBuilder builder = startBlock();
    for (int index = 0; index < LateBallots.MAX_COUNT_PER_BLOCK; index++) {
      assertTrue(builder.addLateBallots(signLargeLateBallots(index, 0)));
    }

    countAdmitted(
        index -> {
          Map<Digest, String> leaves = new HashMap<>(Map.of(batch, "y"));
          for (int leaf = 1; leaf < BallotSet.MAX_LEAF_COUNT; leaf++) {
            leaves.put(new Digest(0, 0, sharesHashes ? 0 : index, leaf), "y".repeat(80));
          }
          return builder.addBallotSet(chain.signSet(index, leaves));
        });

    int spareByteCount = LedgerLimits.MAX_BALLOT_BYTES - builder.build().block().getBodyByteCount();
    assertTrue(
        spareByteCount >= 0 && spareByteCount < LedgerLimits.MAX_BALLOT_BYTES / 10,
        "spare bytes: " + spareByteCount);
  }

  @Test
  void sheetsFillTheBallotBytesExactly() {
    chain = new TestChain(createNetwork(Limits.MAX_NODE_COUNT));
    String choices = "y".repeat(3_672); // Each record then counts as 1,024 bytes.
    Digest batch = openBatches(1, choices.length()).getFirst();
    LegacyBlockBuilder builder = startBlock();

    assertEquals(
        LedgerLimits.MAX_BALLOT_BYTES / 1_024,
        countAdmitted(index -> addSheet(builder, batch, choices, index)));
  }

  @Test
  void aBlockThatTakesNoTokenWritesNoBudgetRow() {
    chain.vote(openBatches(1, 1).getFirst(), "y", 0);

    assertNull(StateTable.openActive(chain.store()).getState(StateKeys.forSignerBudgets()));
  }

  @Test
  void aWithdrawalCountsOnlyForAProposalThatStaysOpen() {
    SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    Withdrawal withdrawal = chain.network().createWithdrawal(proposal);
    assertFalse(startBlock().addWithdrawal(withdrawal));
    Digest batch = chain.openBatch(proposal);

    ExecutedBlock block =
        chain.commitBlock(
            builder -> {
              assertTrue(builder.addBallots(batch, chain.signSheet(batch, "y", ALL_NODES)));
              assertTrue(builder.addWithdrawal(withdrawal));
            });

    assertEquals(Outcome.PASSED, block.decisions().getFirst().decision().outcome());
    assertEquals(Optional.empty(), ((BatchDecision) block.decisions().getFirst()).withdrawal());
  }

  @Test
  void limitsTheLateRecordsOfABlockAndTheirSigners() {
    LateBallots first = signLateBallots(0, 0);
    LegacyBlockBuilder builder = startBlock();

    assertFalse(builder.addLateBallots(new LateBallots(4, 0, first.items(), first.signature())));
    assertEquals(
        LateBallots.MAX_COUNT_PER_BLOCK,
        countAdmitted(index -> builder.addLateBallots(signLateBallots(3, index))));
    assertEquals(
        LateBallots.MAX_COUNT_PER_BLOCK, builder.build().block().getBody().lateBallots().size());
  }

  @Test
  void aLateRecordCostsItsMemberTwiceItsBytesAndTheOverhead() {
    chain =
        new TestChain(createNetwork(4).withQuotas(new Quotas(Quotas.MIN_BYTES, Quotas.MIN_BYTES)));
    int cost =
        ByteBudgets.OVERHEAD_BYTES_PER_PROPOSAL + 2 * signLargeLateBallots(0, 0).encode().length;

    int recordCount =
        countAdmitted(
            index -> {
              LegacyBlockBuilder builder = startBlock();
              boolean isAdmitted = builder.addLateBallots(signLargeLateBallots(0, index));
              chain.commit(builder.build());
              return isAdmitted;
            });

    assertEquals(Quotas.MIN_BYTES / cost, recordCount);
  }

  @Test
  void aSheetRecordCannotFollowASet() {
    Digest batch = openBatches(1, 1).getFirst();
    LegacyBlockBuilder builder = startBlock();

    assertTrue(builder.addBallotSet(signSet(0, List.of(batch))));
    assertFalse(addSheet(builder, batch, "y", 1));
  }

  @Test
  void aSetAddsOnlyTheBallotsThatItsSignerLeftBlank() {
    Digest batch = openBatches(1, 2).getFirst();
    chain.recordSets(chain.signSet(0, Map.of(batch, "y")));

    ExecutedBlock block = chain.recordSets(chain.signSet(0, Map.of(batch, "nn")));

    assertEquals(
        "yn", block.state().findBatch(batch).orElseThrow().getRecordedChoices(0).toString());
    assertEquals("{1}", block.addedBallots().getFirst().positions().toString());
    Tally secondRow =
        new TallyCache(chain.store(), 0)
            .createTally(block.epoch().snapshot(), 1, 2, 0)
            .createChild();
    TallyRows.applyRow(
        secondRow,
        StateTable.openActive(chain.store()).getState(StateKeys.forBallotRecords(1, 1)),
        false);
    assertEquals("-n", secondRow.getChoices(0).toString());
  }

  @Test
  void newBallotsPayForTheirBytesAndUnknownBatchesDoNot() {
    int size = Limits.MAX_BATCH_SIZE;
    Digest batch = openBatches(1, size).getFirst();
    chain.vote(batch, "y" + "-".repeat(size - 1), ALL_NODES);
    Map<Digest, String> unknownLeaves = new HashMap<>(Map.of(batch, "-y"));
    IntStream.range(0, 16).forEach(index -> unknownLeaves.put(new Digest(0, 0, 0, index), "y"));

    chain.vote(batch, "y".repeat(size), 0);
    chain.recordSets(
        chain.signSet(1, Map.of(batch, "y".repeat(size))), chain.signSet(2, unknownLeaves));

    assertEquals(List.of(1L, 1L, 3L, 0L), listSpentTokens());
  }

  @Test
  void theSignerWithTheMostTokensPaysForAGroup() {
    Digest batch = openBatches(1, 4).getFirst();
    chain.vote(batch, "y---", ALL_NODES);

    chain.vote(batch, "yy--", 0, 1);
    assertEquals(List.of(0L, 1L, 0L, 0L), listSpentTokens());
    chain.vote(batch, "yyy-", 0, 1);
    assertEquals(List.of(1L, 1L, 0L, 0L), listSpentTokens());
  }

  @Test
  void aSignersLaterSheetsNeedTokens() {
    int size = 300;
    Digest batch = openBatches(1, size).getFirst();
    LegacyBlockBuilder builder = startBlock();

    int sheetCount =
        countAdmitted(
            index ->
                addSheet(builder, batch, "y".repeat(index + 1) + "-".repeat(size - index - 1), 0));

    // The first sheet is free, and the last one starts at the end of the burst.
    assertEquals(BallotLimits.BURST_MS / BallotLimits.MIN_TOKEN_INTERVAL_MS + 2, sheetCount);
  }

  private static TestNetwork createNetwork(int nodeCount) {
    return TestNetwork.createModelled(IntStream.generate(() -> 1).limit(nodeCount).toArray());
  }

  private static int countAdmitted(IntPredicate addInput) {
    return (int) IntStream.iterate(0, index -> index + 1).takeWhile(addInput).count();
  }

  private List<Long> listSpentTokens() {
    SignerBudgets budgets =
        new SignerBudgets(
            chain.getState().epoch().snapshot(),
            StateTable.openActive(chain.store()).getState(StateKeys.forSignerBudgets()),
            chain.getTimeMs());
    return Arrays.stream(ALL_NODES)
        .mapToObj(
            index ->
                (budgets.getWaitMs(index) + BallotLimits.BURST_MS)
                    / BallotLimits.MIN_TOKEN_INTERVAL_MS)
        .toList();
  }

  private LegacyBlockBuilder startBlock() {
    return chain.startBlock(chain.getState());
  }

  private List<Digest> openBatches(int batchCount, int batchSize) {
    Supplier<SignedProposal> createProposal =
        () -> chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    return Stream.generate(
            () ->
                chain.openBatch(
                    Stream.generate(createProposal)
                        .limit(batchSize)
                        .toArray(SignedProposal[]::new)))
        .limit(batchCount)
        .toList();
  }

  private boolean addSheet(
      LegacyBlockBuilder builder, Digest batch, String choices, int nodeIndex) {
    return builder.addBallots(batch, chain.signSheet(batch, choices, nodeIndex));
  }

  private BallotSet signSet(int nodeIndex, List<Digest> batches) {
    return chain.signSet(nodeIndex, Maps.toMap(batches, _ -> "y"));
  }

  private LateBallots signLateBallots(int nodeIndex, int sequence) {
    return chain
        .network()
        .signLateBallots(chain.getState().epoch(), nodeIndex, sequence, Digest.ZERO, Choice.NO);
  }

  /** A builder checks no signature, so the record keeps that of a smaller one. */
  private LateBallots signLargeLateBallots(int nodeIndex, int sequence) {
    LateBallots small = signLateBallots(nodeIndex, sequence);
    return new LateBallots(
        nodeIndex,
        sequence,
        Collections.nCopies(LateBallots.MAX_ITEM_COUNT, small.items().getFirst()),
        small.signature());
  }
}
