package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochRulesTest {
  private static final String RULE = ProposalType.DISPATCH_RULE;
  private static final String WEIGHT = ProposalType.WEIGHT_CHANGE;
  private static final String MEMBERSHIP = ProposalType.MEMBERSHIP_CHANGE;

  private final TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10, 10);
  private final TestChain chain = new TestChain(network);

  private Entry.Decision approve(String type, String key, String value) {
    return chain
        .approveProposals(chain.createProposal(type, key, value))
        .decisions()
        .getFirst()
        .decision();
  }

  private Snapshot applyChange(String type, String key, String value) {
    assertEquals("", approve(type, key, value).reason());
    return chain.commitEmptyBlock().state().epoch().snapshot();
  }

  @Test
  void boundaryFollowsPassedChangeAndOpensNoBatch() {
    Epoch first = chain.getState().epoch();
    assertEquals(Outcome.PASSED, approve(WEIGHT, "node-0001", "19").outcome());
    chain.restart();
    assertTrue(chain.getState().hasQueuedWork());
    assertEquals(first, chain.getState().epoch());
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertTrue(builder.isBoundary());
    assertFalse(builder.addProposal(chain.createProposal(RULE, "key", "1")));
    assertFalse(builder.addRejoin(createRejoin(0, 1)));
    ExecutedBlock boundary = builder.build();
    assertThrows(
        IllegalArgumentException.class, () -> chain.ledger().commit(boundary, Optional.empty()));
    chain.commit(boundary);
    chain.restart();

    Epoch second = chain.getState().epoch();
    assertEquals(19, second.snapshot().getWeight(1));
    assertEquals(Views.BASE_VIEW, chain.getState().view());
    assertEquals(
        new Entry.EpochChange(second.snapshot().hash()), boundary.entries().getLast().content());
    assertEquals(
        second,
        chain.store().findTransition(0).orElseThrow().verifyAndApply(network.scheme(), first));
    assertEquals(Optional.of(first), chain.ledger().findEpoch(0));
    assertEquals(Optional.empty(), chain.ledger().findEpoch(2));
  }

  @Test
  void refusesTransitionWithOtherChangesOrEpoch() {
    Epoch first = chain.getState().epoch();
    applyChange(WEIGHT, "node-0001", "19");
    EpochTransition transition = chain.store().findTransition(0).orElseThrow();
    CodecAssertions.assertRoundTrip(transition, EpochTransition::read, new Random(1));
    EpochTransition altered =
        new EpochTransition(
            transition.closingHead(), List.of(new SnapshotChange.SetWeight("node-0001", 18)));
    assertThrows(
        IllegalArgumentException.class, () -> altered.verifyAndApply(network.scheme(), first));
    assertThrows(
        IllegalArgumentException.class,
        () -> transition.verifyAndApply(network.scheme(), chain.getState().epoch()));
  }

  @Test
  void votesAgainOnEveryOpenProposalUnderNewWeights() {
    Set<Digest> openIds = new HashSet<>();
    List<Digest> oldBatches = new ArrayList<>();
    SignedProposal[] proposals = new SignedProposal[1_500];
    for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
      Arrays.setAll(proposals, index -> chain.createProposal(RULE, "key" + index, "1"));
      Arrays.stream(proposals).forEach(proposal -> openIds.add(proposal.id()));
      oldBatches.add(chain.openBatch(proposals));
      chain.vote(oldBatches.getLast(), "y".repeat(proposals.length), 0, 1, 2);
    }
    BallotRecord oldRecord =
        chain.signSheet(oldBatches.getFirst(), "y".repeat(proposals.length), 3, 4);
    applyChange(WEIGHT, "node-0000", "19");

    assertFalse(chain.getState().hasQueuedWork());
    assertEquals(
        oldBatches,
        chain.getState().getBatches().stream()
            .filter(Batch::hasOpenProposals)
            .map(Batch::openingHash)
            .toList());
    assertFalse(chain.getState().findBatch(oldBatches.getFirst()).orElseThrow().hasSheet(0));
    assertEquals(4_500, chain.getState().getOpenProposalCount());
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    builder.addBallots(oldBatches.getFirst(), oldRecord);
    assertFalse(chain.ledger().verifySignatures(chain.getState().epoch(), builder.build().block()));
    assertEquals(
        Optional.empty(), chain.getState().checkWithdrawal(network.createWithdrawal(proposals[7])));
    chain.restart();
    for (Batch batch : List.copyOf(chain.getState().getBatches())) {
      String choices = "y".repeat(batch.size());
      assertEquals(List.of(), chain.vote(batch.openingHash(), choices, 3, 4).entries());
      chain.restart();
      for (DecidedProposal decided : chain.vote(batch.openingHash(), choices, 0, 1).decisions()) {
        assertTrue(openIds.remove(decided.proposal().id()));
        assertEquals(
            List.of(1L, 49L), List.of(decided.entry().epoch(), decided.decision().yesWeight()));
      }
    }
    assertEquals(Set.of(), openIds);
    assertEquals(0, chain.getState().getOpenProposalCount());
  }

  @Test
  void boundaryCopiesNoOpenProposalAndDelaysNoNewOne() {
    String value = "1".repeat(Limits.MAX_VALUE_BYTES);
    for (int count = 0; count < 5; count++) {
      chain.openBatch(
          Stream.generate(() -> chain.createProposal(RULE, "key", value))
              .limit(120)
              .toArray(SignedProposal[]::new));
    }
    approve(WEIGHT, "node-0000", "11");
    ExecutedBlock boundary = chain.commitEmptyBlock();
    SignedProposal fresh = chain.createProposal(RULE, "new", "1");
    ExecutedBlock first = chain.commitBlock(builder -> assertTrue(builder.addProposal(fresh)));
    assertEquals(List.of(fresh), first.openedBatch().orElseThrow().proposals());
    for (ExecutedBlock block : List.of(boundary, first, chain.commitEmptyBlock())) {
      long byteCount =
          block.stateChanges().stream()
              .mapToLong(change -> change instanceof StateChange.Put put ? put.value().length : 0)
              .sum();
      assertTrue(byteCount < Limits.MAX_VALUE_BYTES, "written bytes: " + byteCount);
    }
    assertEquals(601, chain.getState().getOpenProposalCount());
  }

  @Test
  void carriedBatchDropsItsOldBallotsAndADecidedOneAcceptsOnlyLateOnes() {
    Digest decided = chain.openBatch(chain.createProposal(RULE, "decided", "1"));
    chain.vote(decided, "y", 0, 1, 2, 3);
    SignedProposal withdrawn = chain.createProposal(RULE, "a", "1");
    Digest carried = chain.openBatch(withdrawn, chain.createProposal(RULE, "b", "1"));
    long height = chain.getState().height();
    chain.vote(carried, "yy", 0);
    chain.vote(carried, "yy", 1);
    applyChange(WEIGHT, "node-0000", "11");
    applyChange(WEIGHT, "node-0000", "12");

    assertEquals(List.of(), chain.vote(decided, "n", 0, 1, 2, 3, 4).entries());
    ExecutedBlock block =
        chain.commitBlock(builder -> builder.addWithdrawal(network.createWithdrawal(withdrawn)));
    assertEquals(0, block.decisions().getFirst().decision().yesWeight());
    assertNull(
        StateTable.openActive(chain.store()).getState(StateKeys.forBallotRecords(height, 1)));
    chain.restart();
    assertEquals(
        42, chain.vote(carried, "-y", 0, 2, 3, 4).decisions().getFirst().decision().yesWeight());
    assertEquals(List.of(), chain.vote(carried, "-n", 1).entries());
    chain.advanceTime(LedgerLimits.LATE_SHEET_INTERVAL_MS + 1);
    chain.commitEmptyBlock();
    assertEquals(Optional.empty(), chain.getState().findBatch(decided));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "weight_change|node-0000|0|must be in 1..10000",
        "weight_change|node-0000|10001|must be in 1..10000",
        "weight_change|node-0000|20|less than a third",
        "weight_change|absent|5|unknown node_id absent",
        "node_ban|absent|\"reason\"|unknown node_id absent",
        "membership_change|member-0|{\"action\":\"remove_member\"}|has unknown member_id",
        "membership_change|absent|{\"action\":\"update_node\",\"node\":{\"region\":\"r\"}}|unknown node_id"
      })
  void supersedesChangeThatLeavesInvalidSnapshot(
      String type, String key, String value, String expectedReason) {
    Optional<String> predicted =
        chain
            .getState()
            .copyPendingChanges()
            .applyChanges(List.of(new KeyChange(type, key, value)), _ -> 0);
    Entry.Decision decision = approve(type, key, value);
    assertEquals(Outcome.SUPERSEDED, decision.outcome());
    assertTrue(decision.reason().contains(expectedReason), decision.reason());
    assertEquals(Optional.of(decision.reason()), predicted);
    assertFalse(chain.getState().hasQueuedWork());
  }

  @Test
  void validatesAgainstPendingSnapshot() {
    Digest batch =
        chain.openBatch(
            chain.createProposal(ProposalType.NODE_BAN, "node-0004", "\"fault\""),
            chain.createProposal(ProposalType.NODE_BAN, "node-0003", "\"fault\""),
            chain.createProposal(WEIGHT, "node-0004", "5"),
            chain.createProposal(WEIGHT, "node-0000", "14"));
    assertEquals(
        List.of(Outcome.PASSED),
        TallyRulesTest.listOutcomes(chain.vote(batch, "y---", 0, 1, 2, 3)));
    ExecutedBlock boundary = chain.approveBatch(batch);
    assertEquals(
        List.of(Outcome.SUPERSEDED, Outcome.SUPERSEDED, Outcome.PASSED),
        TallyRulesTest.listOutcomes(boundary));
    assertEquals(44, boundary.state().epoch().snapshot().totalWeight());
  }

  @Test
  void addsUpdatesAndRemovesNode() {
    NodeInfo node = network.createNode("a-node", "member-7", 3, "east");
    assertEquals(
        node, applyChange(MEMBERSHIP, "a-node", TestNetwork.formatNodeAddition(node)).getNode(0));
    assertEquals(
        "duplicate node_id a-node",
        approve(MEMBERSHIP, "a-node", TestNetwork.formatNodeAddition(node)).reason());
    assertEquals(
        "node b-node has a duplicate key",
        approve(MEMBERSHIP, "b-node", TestNetwork.formatNodeAddition(node)).reason());
    String update = "{\"action\":\"update_node\",\"node\":{\"address\":\"other.invalid:2\"}}";
    assertEquals("other.invalid:2", applyChange(MEMBERSHIP, "a-node", update).getNode(0).address());
    assertEquals(
        -1, applyChange(MEMBERSHIP, "a-node", "{\"action\":\"remove_node\"}").indexOf("a-node"));
    chain.restart();
    assertEquals(node, chain.ledger().findEpoch(1).orElseThrow().snapshot().getNode(0));
  }

  @Test
  void refusesInfinityKeyAndKeyWithoutProofOfPossession() {
    TestNetwork real = TestNetwork.createNative(5, 5, 5, 5);
    TestChain realChain = new TestChain(real);
    NodeInfo node = real.createNode("new", "member-0", 1, "east");
    String value = TestNetwork.formatNodeAddition(node);
    String otherProof = real.getBlsSigner("other").provePossession().toHex();
    ExecutedBlock block =
        realChain.approveProposals(
            realChain.createProposal(
                MEMBERSHIP, "new", value.replace(node.proofOfPossession().toHex(), otherProof)),
            realChain.createProposal(
                MEMBERSHIP,
                "new",
                value
                    .replace(node.blsKey().toHex(), "c0" + "00".repeat(95))
                    .replace(node.proofOfPossession().toHex(), "c0" + "00".repeat(47))),
            realChain.createProposal(MEMBERSHIP, "new", value));
    assertEquals(
        List.of(Outcome.SUPERSEDED, Outcome.SUPERSEDED, Outcome.PASSED),
        TallyRulesTest.listOutcomes(block));
  }

  @Test
  void rotatedMemberKeyReplacesOldOne() {
    SignedProposal open = chain.createProposal(RULE, "key", "1");
    chain.openBatch(open);
    Ed25519Signer newKey = network.getEd25519Signer("rotated");
    applyChange(
        MEMBERSHIP,
        "member-0",
        "{\"action\":\"update_member\",\"key\":\"" + newKey.getPublicKey() + "\"}");
    LedgerState state = chain.commitEmptyBlock().state();
    assertEquals(
        Rejection.Code.UNKNOWN_MEMBER,
        state
            .checkProposal(chain.createProposal(RULE, "key", "2"), chain.getTimeMs())
            .orElseThrow()
            .code());
    assertTrue(state.checkWithdrawal(network.createWithdrawal(open)).isPresent());
    assertEquals(
        Optional.empty(),
        state.checkWithdrawal(Withdrawal.sign(network.genesis().ledgerId(), open.id(), newKey)));
  }

  private Evidence createDoubleVote(Epoch epoch, long view, int... nodeIndexes) {
    List<SignedClaim> claims = new ArrayList<>();
    for (int variant = 1; variant <= 2; variant++) {
      Statement statement = new Statement(VoteKind.NOTARIZE, view, new Digest(variant, 0, 0, 0));
      claims.add(
          new SignedClaim.OfVote(
              statement,
              network.attestAggregate(epoch, statement.toSignedBytes(epoch.id()), nodeIndexes)));
    }
    return Evidence.create(epoch.number(), claims.get(1), claims.get(0));
  }

  @Test
  void recordsEvidenceOncePerOffenderEpochAndKind() {
    Epoch first = chain.getState().epoch();
    ExecutedBlock block =
        chain.commitBlock(
            builder -> {
              assertTrue(builder.addEvidence(createDoubleVote(first, 3, 1)));
              assertFalse(builder.addEvidence(createDoubleVote(first, 4, 1)));
            });
    assertEquals(1, block.entries().size());
    applyChange(ProposalType.NODE_BAN, "node-0000", "\"fault\"");
    chain.restart();
    assertFalse(chain.getState().isNewEvidence(createDoubleVote(first, 5, 1)));
    assertTrue(chain.getState().isNewEvidence(createDoubleVote(chain.getState().epoch(), 5, 0)));

    ExecutedBlock later =
        chain.commitBlock(
            builder -> assertTrue(builder.addEvidence(createDoubleVote(first, 5, 0, 1))));
    assertTrue(chain.ledger().verifySignatures(later.epoch(), later.block()));
    assertEquals(
        List.of("node-0000"),
        Lists.transform(later.entries(), entry -> ((Entry.Offense) entry.content()).nodeId()));
    assertTrue(chain.getState().hasOffense("node-0000"));
    assertFalse(chain.getState().hasOffense("node-0002"));
  }

  private Rejoin createRejoin(int nodeIndex, long nonceWord) {
    Digest nonce = new Digest(nonceWord, 0, 0, 0);
    byte[] message = Rejoin.toSignedBytes(chain.getState().epoch().id(), nonce);
    return new Rejoin(
        nodeIndex, nonce, network.getEd25519Signer(TestNetwork.getNodeId(nodeIndex)).sign(message));
  }

  @Test
  void admitsEachRejoinOnce() {
    chain.commitBlock(
        builder -> {
          assertTrue(builder.addRejoin(createRejoin(1, 1)));
          assertFalse(builder.addRejoin(createRejoin(1, 2)));
          assertFalse(builder.addRejoin(createRejoin(5, 1)));
        });
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertFalse(builder.addRejoin(createRejoin(1, 1)));
    assertTrue(builder.addRejoin(createRejoin(1, 2)));
  }
}
