package coop.cirrane.consensus.ballot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BallotPoolTest {
  private static final int NODE_COUNT = 60;

  private final TestChain chain =
      new TestChain(
          TestNetwork.createModelled(IntStream.generate(() -> 10).limit(NODE_COUNT).toArray()));
  private LeaderFixture leader = new LeaderFixture(chain, chain.network().scheme());

  private Digest openBatch(int size) {
    return chain.openBatch(
        Stream.generate(() -> chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1"))
            .limit(size)
            .toArray(SignedProposal[]::new));
  }

  private SharedSet signWithShares(int nodeIndex, Map<Digest, String> choicesByBatch) {
    BallotSet set = chain.signSet(nodeIndex, choicesByBatch);
    String nodeId = leader.context.getNodeId(nodeIndex);
    return new SharedSet(
        set,
        set.leaves().stream()
            .map(
                leaf ->
                    new Sheet(
                        leaf.openingHash(),
                        TestNetwork.parseChoices(choicesByBatch.get(leaf.openingHash()))))
            .map(
                sheet ->
                    chain
                        .network()
                        .getBlsSigner(nodeId)
                        .sign(sheet.toSignedBytes(leader.context.epoch.id())))
            .toList());
  }

  private boolean isBlockDue() {
    return leader.pool.getDueMs(chain.getState()) <= chain.getTimeMs();
  }

  private BlockBody commitBlock() {
    return leader.commitBlock().block().getBody();
  }

  @Test
  void ballotsAreDueAtOnceOnlyWhenTheyDecide() {
    Digest openingHash = openBatch(20);
    for (int nodeIndex = 0; nodeIndex < 41; nodeIndex++) {
      assertFalse(isBlockDue());
      leader.pool.addSets(
          nodeIndex, List.of(signWithShares(nodeIndex, Map.of(openingHash, "y".repeat(20)))));
    }
    assertTrue(isBlockDue());

    BlockBody body = commitBlock();
    assertEquals(1, body.ballots().size());
    assertEquals(List.of(), body.ballotSets());
    assertEquals(0, chain.getState().getOpenProposalCount());
    assertEquals(Long.MAX_VALUE, leader.pool.getDueMs(chain.getState()));
  }

  @Test
  void overdueSetsDoNotUseTheLimitOfExpiringOnes() {
    List<Digest> overdueHashes = Stream.generate(() -> openBatch(2_048)).limit(3).toList();
    long deadlineMs = chain.getTimeMs() + 60_000;
    chain.advanceTime(5_000);
    Digest timelyHash = openBatch(1);
    chain.advanceTime(deadlineMs - 1_000 - chain.getTimeMs());
    for (Digest hash : overdueHashes) {
      leader.pool.addSets(
          0, List.of(new SharedSet(chain.signSet(0, Map.of(hash, "y".repeat(2_048))))));
    }
    leader.pool.prepareSets();
    chain.advanceTime(1_001);
    BallotSet timely = chain.signSet(0, Map.of(timelyHash, "y"));
    leader.pool.addSets(0, List.of(new SharedSet(timely)));

    assertTrue(commitBlock().ballotSets().contains(timely));
  }

  @Test
  void uselessSetsDoNotKeepOutARelayedSet() {
    Digest openingHash = openBatch(1);
    for (int index = 0; index < 100; index++) {
      leader.pool.addSets(1, List.of(signWithShares(0, Map.of(new Digest(index, 1, 2, 3), "y"))));
    }
    BallotSet set = chain.signSet(0, Map.of(openingHash, "y"));
    leader.pool.addSets(2, List.of(new SharedSet(set)));

    assertEquals(List.of(set), commitBlock().ballotSets());
  }

  @Test
  void anEscalatedSetIsRecordedAlthoughItsSignersLimitIsFull() {
    Digest openingHash = openBatch(1);
    Digest paddingHash = openBatch(16);
    for (int index = 1; index < 100; index++) {
      String choices = "%16s".formatted(Integer.toBinaryString(index)).replaceAll("[ 0]", "n");
      leader.pool.addSets(
          1, List.of(signWithShares(0, Map.of(paddingHash, choices.replace('1', 'y')))));
    }
    BallotSet set = chain.signSet(0, Map.of(openingHash, "y"));
    leader.pool.addEscalatedSet(2, set);
    leader.pool.addEscalatedSet(1, set);
    leader.pool.addEscalatedSet(1, chain.signSet(0, Map.of(Digest.ZERO, "y")));

    commitBlock(); // It takes one of the padding sets, which makes the others redundant.
    chain.advanceTime(Tuning.TICK_INTERVAL_MS);
    assertEquals(List.of(set), commitBlock().ballotSets());
  }

  @Test
  void sharesAndWholeSetsThatDecideTogetherShareABlock() {
    Digest openingHash = openBatch(20);
    for (int nodeIndex = 0; nodeIndex < 41; nodeIndex++) {
      SharedSet shared = signWithShares(nodeIndex, Map.of(openingHash, "y".repeat(20)));
      leader.pool.addSets(
          nodeIndex, List.of(nodeIndex < 30 ? shared : new SharedSet(shared.set())));
    }

    assertEquals(11, commitBlock().ballotSets().size());
    assertEquals(0, chain.getState().getOpenProposalCount());
  }

  @Test
  void onlyValidAndUsefulSetsAreOfferedAheadOfTheBlock() {
    Digest openingHash = openBatch(20);
    BallotSet valid = chain.signSet(0, Map.of(openingHash, "y"));
    BallotSet forged = new BallotSet(1, valid.leaves(), valid.signature());
    BallotSet useless = chain.signSet(2, Map.of(Digest.ZERO, "y"));
    for (BallotSet set : List.of(valid, forged, useless)) {
      leader.pool.addSets(set.signerIndex(), List.of(new SharedSet(set)));
    }

    leader.pool.prepareSets();

    assertEquals(List.of(valid), leader.verifiedSets);
    assertEquals(List.of(valid), commitBlock().ballotSets());
  }

  /** Opens a batch on which each node then signs {@code setCount} sets of one ballot. */
  private void recordBatchInPieces(int setCount) {
    ExecutedBlock opening =
        chain.commitBlock(
            builder -> {
              for (int position = 0; position < setCount; position++) {
                builder.addProposal(chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1"));
              }
            });
    leader.pool.onCommitted(opening);
    for (int position = 0; position < setCount; position++) {
      Map<Digest, String> choices = Map.of(opening.block().hash(), "-".repeat(position) + "y");
      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        leader.pool.addSets(nodeIndex, List.of(new SharedSet(chain.signSet(nodeIndex, choices))));
      }
      chain.advanceTime(100);
      assertEquals(NODE_COUNT, commitBlock().ballotSets().size());
    }
  }

  @Test
  void batchesAreSpacedByTheLeavesThatRecentOnesTook() {
    recordBatchInPieces(20);
    assertEquals(20 * NODE_COUNT / 40, leader.pool.getBatchIntervalMs());
    recordBatchInPieces(200);
    assertEquals(150, leader.pool.getBatchIntervalMs());
    for (int batchIndex = 0; batchIndex < 64; batchIndex++) {
      recordBatchInPieces(1);
    }
    assertTrue(leader.pool.getBatchIntervalMs() < 5);
  }

  /** Blocs of every size sign sets of up to three leaves, which arrive twice and in any order. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyBallotIsRecordedInValidBlocks(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int batchSize = random.nextInt(1, 40);
    List<Digest> openingHashes = Stream.generate(() -> openBatch(batchSize)).limit(6).toList();
    int blocCount = 1 << random.nextInt(6);
    List<SharedSet> sets = new ArrayList<>();
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      Map<Digest, String> choicesByBatch = new HashMap<>();
      for (Digest openingHash : openingHashes) {
        StringBuilder choices = new StringBuilder();
        new SplittableRandom(openingHash.word0() + nodeIndex % blocCount)
            .ints(batchSize, 0, 10)
            .forEach(draw -> choices.append(draw == 0 ? 'n' : 'y'));
        choicesByBatch.put(openingHash, choices.toString());
        if (choicesByBatch.size() == 3
            || random.nextBoolean()
            || openingHash.equals(openingHashes.getLast())) {
          sets.addAll(Collections.nCopies(2, signWithShares(nodeIndex, choicesByBatch)));
          choicesByBatch = new HashMap<>();
        }
      }
    }
    Collections.shuffle(sets, random);

    for (int step = 0; step < sets.size() + 500; step++) {
      if (step < sets.size()) {
        leader.pool.addSets(random.nextInt(NODE_COUNT), List.of(sets.get(step)));
      }
      chain.advanceTime(1);
      if (step % 20 == 0 && isBlockDue()) {
        assertTrue(chain.ledger().verifyInputs(leader.context.epoch, commitBlock()));
      }
    }

    for (SharedSet shared : sets) {
      shared
          .set()
          .leaves()
          .forEach(
              leaf ->
                  assertTrue(
                      leaf.choices()
                          .isPartOf(
                              chain
                                  .getState()
                                  .findBatch(leaf.openingHash())
                                  .orElseThrow()
                                  .getRecordedChoices(shared.set().signerIndex()))));
    }
    assertEquals(Long.MAX_VALUE, leader.pool.getDueMs(chain.getState()));
  }

  @ParameterizedTest(name = "unknownLeafCount={0}")
  @CsvSource({"3, 1", "255, 0"})
  void aSetOfMostlyUnknownLeavesIsNotRecorded(int unknownLeafCount, int expectedSetCount) {
    Map<Digest, String> choicesByBatch = new HashMap<>(Map.of(openBatch(1), "y"));
    for (int index = 0; index < unknownLeafCount; index++) {
      choicesByBatch.put(new Digest(index, 1, 2, 3), "y".repeat(100));
    }
    leader.pool.addSets(0, List.of(new SharedSet(chain.signSet(0, choicesByBatch))));

    assertEquals(expectedSetCount, commitBlock().ballotSets().size());
  }

  /** The first and last leaf are new. Only a small set's surcharge covers all that it repeats. */
  @ParameterizedTest(name = "batchSize={0}")
  @CsvSource({"100, 1", "400, 0"})
  void aLargeSetOfMostlyRecordedLeavesIsNotRecorded(int batchSize, int expectedSetCount) {
    NavigableMap<Digest, String> choicesByBatch = new TreeMap<>();
    for (int index = 0; index < 24; index++) {
      choicesByBatch.put(openBatch(batchSize), "y".repeat(batchSize));
    }
    chain.recordSets(
        chain.signSet(
            0,
            choicesByBatch.subMap(
                choicesByBatch.firstKey(), false, choicesByBatch.lastKey(), false)));
    leader.pool.addSets(0, List.of(new SharedSet(chain.signSet(0, choicesByBatch))));

    assertEquals(expectedSetCount, commitBlock().ballotSets().size());
  }

  @Test
  void redundantSetsLoadFewTallies() {
    List<SharedSet> sets = new ArrayList<>();
    for (int setIndex = 0; setIndex < 10; setIndex++) {
      Map<Digest, String> choicesByBatch = new HashMap<>();
      Stream.generate(() -> openBatch(1)).limit(20).forEach(hash -> choicesByBatch.put(hash, "y"));
      sets.add(new SharedSet(chain.signSet(0, choicesByBatch)));
      chain.recordSets(sets.getLast().set());
    }
    chain.restart();
    leader = new LeaderFixture(chain, chain.network().scheme());
    long initialCount = countLoadedTallies();

    leader.pool.addSets(0, sets);
    chain.advanceTime(1_000);

    assertEquals(initialCount, countLoadedTallies());
    assertEquals(List.of(), commitBlock().ballotSets());
    assertTrue(
        initialCount == 0 && countLoadedTallies() < 20, "loaded tallies: " + countLoadedTallies());

    // Another sender's ballots on those batches are not affected.
    Digest openingHash = sets.getLast().set().leaves().getFirst().openingHash();
    leader.pool.addSets(1, List.of(new SharedSet(chain.signSet(1, Map.of(openingHash, "y")))));
    assertEquals(1, commitBlock().ballotSets().size());
  }

  private long countLoadedTallies() {
    return chain.getState().getBatches().stream().filter(Batch::isTallyLoaded).count();
  }

  private int countBlocksForLateRecords(int recordCount) {
    SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "late", "1");
    chain.openBatch(proposal);
    int blockCount = 0;
    for (int index = 0; index < recordCount; index++) {
      int sequence = chain.getState().getLateBallotSequence(0);
      List<LateBallots.Item> items = List.of(new LateBallots.Item(proposal.id(), Choice.NO));
      leader.pool.addLateBallots(
          0,
          new LateBallots(
              0,
              sequence,
              items,
              chain
                  .network()
                  .getEd25519Signer(leader.context.getNodeId(0))
                  .sign(LateBallots.toSignedBytes(leader.context.epoch.id(), sequence, items))));
      if (isBlockDue()) {
        assertEquals(1, commitBlock().lateBallots().size());
        blockCount++;
      }
    }
    return blockCount;
  }

  @Test
  void lateRecordsCauseAtMostOneBlockPerDecision() {
    assertEquals(16, countBlocksForLateRecords(100));
    assertEquals(
        1, commitBlock().lateBallots().size(), "a block that is built anyway takes the record");

    leader.pool.onCommitted(chain.approveBatch(openBatch(5)));
    assertEquals(5, countBlocksForLateRecords(100));
  }
}
