package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecidedProposalsTest {
  private static LedgerStorage openStorage(Path directory, TestNetwork network) throws IOException {
    return LedgerStorage.open(directory, network.genesis(), network.scheme(), Assertions::fail);
  }

  @Test
  void aBallotOfAnEarlierEpochLeavesOnlyTheSameLateChoice(@TempDir Path directory)
      throws IOException {
    TestNetwork network = TestNetwork.createModelled(5, 5, 30, 30, 30);
    SignedProposal proposal;
    try (LedgerStorage storage = openStorage(directory, network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      Digest batch = chain.openBatch(proposal);
      chain.vote(batch, "y", 0);
      chain.approveProposals(
          chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "6"));
      chain.commitEmptyBlock();
      chain.vote(batch, "y", 2, 3, 4);
    }
    try (LedgerStorage storage = openStorage(directory, network)) {
      assertEquals(
          List.of(List.of(true, false), List.of(true, true), List.of(false, false)),
          Stream.of(0, 1, 2)
              .map(
                  index ->
                      DecidedProposals.create(
                          storage.getArchive(),
                          TestNetwork.getNodeId(index),
                          network.genesis().snapshot().getNode(index).ed25519Key()))
              .map(decided -> decided.find(proposal.id()).orElseThrow())
              .map(
                  decision ->
                      List.of(
                          decision.canRecordChoice(Choice.YES),
                          decision.canRecordChoice(Choice.NO)))
              .toList());
    }
  }

  /** Node 4 votes yes, and a boundary voids that ballot. Its ID then gets the given holder. */
  @ParameterizedTest
  @CsvSource({
    "true, 3, successor, false, true, BLANK",
    "true, 4, successor, false, true, BLANK",
    "true, 3, successor, true, false, BLANK",
    "true, 4, successor, true, true, BLANK",
    "true, 4, node-0004, false, true, YES",
    "false, 4, rotated, false, true, YES",
    "false, 4, rotated, true, true, YES"
  })
  void onlyTheSameNodeIsBoundByAnEarlierBallot(
      boolean isRemoved,
      int memberIndex,
      String keySeed,
      boolean isDecidedBeforeChange,
      boolean expectsRecordable,
      Choice expectedEarlierChoice,
      @TempDir Path directory)
      throws IOException {
    TestNetwork network = TestNetwork.createModelled(30, 30, 30, 30, 5);
    String nodeId = TestNetwork.getNodeId(4);
    NodeInfo holder = createHolder(network, nodeId, keySeed, memberIndex);
    SignedProposal proposal;
    try (LedgerStorage storage = openStorage(directory, network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      Digest batch = chain.openBatch(proposal);
      chain.vote(batch, "y", 4);
      passChange(chain, ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "31");
      if (isDecidedBeforeChange) {
        chain.vote(batch, "y", 0, 1, 2, 3);
      }
      if (isRemoved) {
        passChange(chain, ProposalType.NODE_BAN, nodeId, "\"transfer\"");
      }
      passChange(
          chain,
          ProposalType.MEMBERSHIP_CHANGE,
          nodeId,
          isRemoved
              ? TestNetwork.formatNodeAddition(holder)
              : "{\"action\":\"update_node\",\"node\":{\"ed25519_key\":\"%s\"}}"
                  .formatted(holder.ed25519Key()));
      if (!isDecidedBeforeChange) {
        chain.vote(batch, "y", 0, 1, 2, 3);
      }
    }
    try (LedgerStorage storage = openStorage(directory, network)) {
      DecidedProposals.Decision decision =
          DecidedProposals.create(storage.getArchive(), nodeId, holder.ed25519Key())
              .find(proposal.id())
              .orElseThrow();
      assertEquals(expectsRecordable, decision.canRecordBallot());
      assertEquals(expectedEarlierChoice, decision.earlierChoice());
    }
  }

  private static NodeInfo createHolder(
      TestNetwork network, String nodeId, String keySeed, int memberIndex) {
    NodeInfo keys = network.createNode(keySeed, TestNetwork.getMemberId(memberIndex), 5, "east");
    return new NodeInfo(
        nodeId,
        keys.memberId(),
        keys.weight(),
        keys.region(),
        keys.address(),
        keys.blsKey(),
        keys.proofOfPossession(),
        keys.ed25519Key(),
        keys.tlsKeyHash());
  }

  @Test
  @Tag("known-issue")
  void knownIssueASuccessorWithinOneBoundaryInheritsAChoice(@TempDir Path directory)
      throws IOException {
    TestNetwork network = TestNetwork.createModelled(30, 30, 30, 30, 5);
    String nodeId = TestNetwork.getNodeId(4);
    NodeInfo successor = createHolder(network, nodeId, "successor", 4);
    SignedProposal proposal;
    try (LedgerStorage storage = openStorage(directory, network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      Digest batch = chain.openBatch(proposal);
      chain.vote(batch, "y", 4);
      chain.approveProposals(
          chain.createProposal(ProposalType.NODE_BAN, nodeId, "\"transfer\""),
          chain.createProposal(
              ProposalType.MEMBERSHIP_CHANGE, nodeId, TestNetwork.formatNodeAddition(successor)));
      chain.commitEmptyBlock();
      assertEquals(successor, chain.getState().epoch().snapshot().getNode(4));
      chain.vote(batch, "y", 0, 1, 2, 3);
    }
    try (LedgerStorage storage = openStorage(directory, network)) {
      var decided = DecidedProposals.create(storage.getArchive(), nodeId, successor.ed25519Key());
      assertEquals(
          Choice.YES,
          decided.find(proposal.id()).orElseThrow().earlierChoice(),
          "fixed: expect BLANK, and rename this test");
    }
  }

  /** A rejoin can excuse the change from the first choice, but no later change from the last. */
  @Test
  void theLastOfTwoEarlierBallotsBindsTheNode(@TempDir Path directory) throws IOException {
    TestNetwork network = TestNetwork.createModelled(30, 30, 30, 30, 5);
    SignedProposal proposal;
    try (LedgerStorage storage = openStorage(directory, network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      Digest batch = chain.openBatch(proposal);
      chain.vote(batch, "n", 4);
      passChange(chain, ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "31");
      chain.vote(batch, "y", 4);
      passChange(chain, ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "32");
      chain.vote(batch, "y", 0, 1, 2, 3);
    }
    try (LedgerStorage storage = openStorage(directory, network)) {
      NodeInfo node = network.genesis().snapshot().getNode(4);
      var decided = DecidedProposals.create(storage.getArchive(), node.nodeId(), node.ed25519Key());
      assertEquals(Choice.YES, decided.find(proposal.id()).orElseThrow().earlierChoice());
    }
  }

  private static void passChange(TestChain chain, String type, String key, String value) {
    long epochNumber = chain.getState().epoch().number();
    chain.approveProposals(chain.createProposal(type, key, value));
    chain.commitEmptyBlock();
    assertEquals(epochNumber + 1, chain.getState().epoch().number());
  }

  @Test
  void readsAKeyAsItWasBeforeAnOutcome(@TempDir Path directory) throws IOException {
    TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10);
    String type = ProposalType.DISPATCH_RULE;
    List<SignedProposal> proposals = new ArrayList<>();
    try (LedgerStorage storage = openStorage(directory, network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      for (String value : List.of("10", "9", "8")) {
        proposals.add(chain.createProposal(type, "key", value));
        chain.approveProposals(proposals.getLast());
      }
    }
    try (LedgerStorage storage = openStorage(directory, network)) {
      EarlierValues values = EarlierValues.create(storage.getArchive());
      assertEquals(Optional.empty(), values.findValue(proposals.get(0).id(), type, "key"));
      KeyValue earlier = values.findValue(proposals.get(1).id(), type, "key").orElseThrow();
      assertEquals("10", earlier.value());
      assertEquals(1, earlier.version());
      assertThrows(
          HistoryUnavailableException.class, () -> values.findValue(Digest.ZERO, type, "key"));
    }
  }
}
