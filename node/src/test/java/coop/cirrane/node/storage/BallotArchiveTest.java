package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.BundleTooLargeException;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BallotArchiveTest {
  @TempDir private Path directory;

  private final TestNetwork network = TestNetwork.createModelled(20, 20, 20, 20, 10, 5, 5);

  private LedgerStorage openStorage(TestNetwork storedNetwork) throws IOException {
    return LedgerStorage.open(
        directory,
        storedNetwork.genesis(),
        storedNetwork.scheme(),
        failure -> {
          throw failure;
        });
  }

  private static Digest openRules(TestChain chain, int count) {
    return chain.openBatch(
        Stream.generate(() -> chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1"))
            .limit(count)
            .toArray(SignedProposal[]::new));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void provesDecisionsFromRandomSetsAndSheetsOfEquivocatingNodes(long seed) throws IOException {
    Random random = new Random(seed);
    try (LedgerStorage storage = openStorage(network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      List<Digest> batches = Stream.generate(() -> openRules(chain, 40)).limit(5).toList();

      while (chain.getState().getOpenProposalCount() > 0) {
        chain.advanceTime(50);
        chain.commitBlock(
            builder -> {
              Digest batch = batches.get(random.nextInt(5));
              builder.addBallots(
                  batch,
                  chain.signSheet(
                      batch, drawChoices(random), random.nextInt(3), 3 + random.nextInt(4)));
              for (int count = 0; count < 4; count++) {
                Map<Digest, String> leaves = new HashMap<>(Map.of(Digest.ZERO, "y"));
                batches.forEach(
                    hash ->
                        leaves.put(
                            hash, drawChoices(random) + (random.nextInt(9) == 0 ? "y" : "")));
                builder.addBallotSet(chain.signSet(random.nextInt(7), leaves));
              }
            });
      }
    }
    try (LedgerStorage storage = openStorage(network)) {
      LedgerArchive archive = storage.getArchive();
      Head head = archive.findLatestHead().orElseThrow();
      ReceiptBundle bundle =
          archive.createBundle(LongStream.range(0, 200).boxed().toList(), head, 0);
      CodecAssertions.assertRoundTrip(bundle, ReceiptBundle::read, random);
      for (VerifiedReceipt receipt :
          new ReceiptVerifier(network.scheme(), network.genesis()).verify(bundle)) {
        assertEquals(archive.createReceipt(receipt.entry().index(), head, 0), receipt.toReceipt());
      }
    }
  }

  private static String drawChoices(Random random) {
    int certainPosition = random.nextInt(40);
    return IntStream.range(0, 40)
        .mapToObj(
            position ->
                position == certainPosition || random.nextInt(8) == 0
                    ? String.valueOf("yyyyyyna".charAt(random.nextInt(8)))
                    : "-")
        .collect(Collectors.joining());
  }

  @Test
  void readsEachNodesFirstLateChoiceBetweenTheOutcomeAndTheDeadline() throws IOException {
    try (LedgerStorage storage = openStorage(network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      Digest batch = openRules(chain, 1);
      Digest proposalId =
          chain.getState().findBatch(batch).orElseThrow().proposals().getFirst().id();
      recordLateChoice(chain, 5, proposalId, Choice.YES); // Before the outcome.
      chain.vote(batch, "y", 0, 1, 2, 3);
      chain.recordSets(chain.signSet(4, Map.of(batch, "n")));
      chain.advanceTime(60_000);
      recordLateChoice(chain, 0, proposalId, Choice.NO); // Counted as yes.
      recordLateChoice(chain, 4, proposalId, Choice.YES);
      recordLateChoice(chain, 5, proposalId, Choice.ABSTAIN);
      recordLateChoice(chain, 5, proposalId, Choice.NO);
      chain.advanceTime(1);
      recordLateChoice(chain, 6, proposalId, Choice.NO); // After the deadline.

      assertEquals("yyyyna-", storage.getArchive().readRecordedChoices(0).toString());
      Entry.Decision decision =
          (Entry.Decision) storage.getArchive().readEntries(0, 1).getFirst().content();
      assertEquals(0, decision.noWeight());
      for (LateBallot late : storage.getArchive().readLateBallots(0)) {
        assertTrue(late.verify(network.scheme(), chain.getState().epoch(), decision, 1));
        assertEquals(
            late, Json.MAPPER.treeToValue(Json.MAPPER.valueToTree(late), LateBallot.class));
      }
    }
  }

  @Test
  void readsALateBallotOfALaterEpochWithOtherNodeIndexes() throws IOException {
    try (LedgerStorage storage = openStorage(network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      Digest batch =
          chain.openBatch(
              chain.createProposal(ProposalType.NODE_BAN, TestNetwork.getNodeId(4), "\"left\""));
      chain.vote(batch, "y", 0, 1, 2, 3, 4);
      chain.commitEmptyBlock();
      chain.recordSets(chain.signSet(5, Map.of(batch, "n")));
    }
    try (LedgerStorage storage = openStorage(network)) {

      assertEquals(1, storage.getArchive().readLateBallots(0).getFirst().epoch());
      assertEquals("yyyyy-n", storage.getArchive().readRecordedChoices(0).toString());
    }
  }

  @Test
  void ignoresTheLateBallotOfAnotherMembersNodeWithTheSameId() throws IOException {
    try (LedgerStorage storage = openStorage(network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      chain.vote(chain.openBatch(proposal), "y", 0, 1, 2, 3);
      String nodeId = TestNetwork.getNodeId(6);
      passChange(chain, ProposalType.NODE_BAN, nodeId, "\"transfer\"");
      passChange(
          chain,
          ProposalType.MEMBERSHIP_CHANGE,
          nodeId,
          TestNetwork.formatNodeAddition(
              network.createNode(nodeId, TestNetwork.getMemberId(0), 1, "east")));
      recordLateChoice(chain, 5, proposal.id(), Choice.NO);
      recordLateChoice(chain, 6, proposal.id(), Choice.NO);
    }
    try (LedgerStorage storage = openStorage(network)) {
      assertEquals("yyyy-n-", storage.getArchive().readRecordedChoices(0).toString());
    }
  }

  /** A receipt file holds at most 2,048 late ballots, and a snapshot at most 2,048 nodes. */
  @Test
  void listsOneLateBallotOfANodeThatRepeatsItInEachEpoch() throws IOException {
    try (LedgerStorage storage = openStorage(network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      chain.vote(chain.openBatch(proposal), "y", 0, 1, 2, 3);
      for (int weight = 6; weight < 10; weight++) {
        recordLateChoice(chain, 6, proposal.id(), Choice.NO);
        passChange(chain, ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(5), "" + weight);
      }
    }
    try (LedgerStorage storage = openStorage(network)) {
      assertEquals(1, storage.getArchive().readLateBallots(0).size());
    }
  }

  private static void passChange(TestChain chain, String type, String key, String value) {
    chain.approveProposals(chain.createProposal(type, key, value));
    assertTrue(chain.commitEmptyBlock().block().header().closesEpoch());
  }

  private void recordLateChoice(TestChain chain, int nodeIndex, Digest proposalId, Choice choice) {
    LedgerState state = chain.getState();
    LateBallots record =
        network.signLateBallots(
            state.epoch(), nodeIndex, state.getLateBallotSequence(nodeIndex), proposalId, choice);
    chain.commitBlock(builder -> assertTrue(builder.addLateBallots(record)));
  }

  @Test
  void refusesABundleWhoseBallotsAreTooLargeButNeverOneReceipt() throws IOException {
    TestNetwork large =
        TestNetwork.createModelled(IntStream.generate(() -> 1).limit(600).toArray());
    try (LedgerStorage storage = openStorage(large)) {
      TestChain chain = new TestChain(large, storage.getStore());
      Digest batch = openRules(chain, 200);
      for (int position = 0; position < 200; position++) {
        Map<Digest, String> leaves = Map.of(batch, "-".repeat(position) + "y");
        chain.advanceTime(200);
        chain.recordSets(
            IntStream.range(0, 402)
                .mapToObj(node -> chain.signSet(node, leaves))
                .toArray(BallotSet[]::new));
      }
      LedgerArchive archive = storage.getArchive();
      Head head = archive.findLatestHead().orElseThrow();
      assertThrows(
          BundleTooLargeException.class,
          () -> archive.createBundle(LongStream.range(0, 200).boxed().toList(), head, 0));
      assertEquals(
          100,
          new ReceiptVerifier(large.scheme(), large.genesis())
              .verify(archive.createBundle(LongStream.range(0, 100).boxed().toList(), head, 0))
              .size());
    }
  }

  @Test
  void findsNoDecisionForAnIdWithAnotherLastDigit() throws IOException {
    Digest proposalId;
    try (LedgerStorage storage = openStorage(network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      chain.vote(chain.openBatch(proposal), "y", 0, 1, 2, 3);
      proposalId = proposal.id();
    }
    String hex = proposalId.toHex();
    Digest otherId = Digest.fromHex(hex.substring(0, 63) + (hex.endsWith("0") ? "1" : "0"));
    try (LedgerStorage storage = openStorage(network)) {
      assertEquals(OptionalLong.of(0), storage.getArchive().findDecisionIndex(proposalId));
      assertEquals(OptionalLong.empty(), storage.getArchive().findDecisionIndex(otherId));
    }
  }

  @Test
  void refusesLateBallotsWhileAGapFollowsTheDecision() throws Exception {
    SampleLedger sample = SampleLedger.createModelled();
    sample.addRandomBatches(new Random(1), 2, 5);
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.copyTo(storage.getLedger(), sample.getHeight());
    }
    sample.addRandomBatches(new Random(2), 2, 5);
    try (LedgerStorage storage = sample.openStorage(directory)) {
      assertDoesNotThrow(() -> storage.getArchive().readLateBallots(0));
      sample.importCheckpoint(storage);
      assertEquals(1, storage.getArchive().readEntries(0, 1).size());
      assertThrows(
          HistoryUnavailableException.class, () -> storage.getArchive().readLateBallots(0));
    }
  }

  @Test
  void neverOmitsTheBallotsOfADamagedBlock() throws IOException {
    Digest batch;
    try (LedgerStorage storage = openStorage(network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      batch =
          chain.openBatch(
              chain.createProposal(ProposalType.NODE_BAN, TestNetwork.getNodeId(4), "\"left\""));
      chain.vote(batch, "y", 0, 1, 2, 3, 4);
      chain.commitEmptyBlock();
      storage.getStore().sealSegments();
      chain.recordSets(chain.signSet(5, Map.of(batch, "n")));
      chain.advanceTime(20_000);
      chain.commitEmptyBlock();
      chain.commitEmptyBlock();
    }
    TestFiles.flipBit(TestFiles.listSegments(directory).getLast(), 40);
    try (LedgerStorage storage =
        LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {})) {
      assertThrows(
          HistoryUnavailableException.class, () -> storage.getArchive().readLateBallots(0));
    }
  }
}
