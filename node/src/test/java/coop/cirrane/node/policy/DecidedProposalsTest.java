package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DecidedProposalsTest {
  private static LedgerStorage openStorage(Path directory, TestNetwork network) throws IOException {
    return LedgerStorage.open(directory, network.genesis(), network.scheme(), Assertions::fail);
  }

  @Test
  void aBallotOfAnEarlierEpochLeavesNoLateChoice(@TempDir Path directory) throws IOException {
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
          List.of(false, true, false),
          Stream.of(0, 1, 2)
              .map(
                  index ->
                      DecidedProposals.create(storage.getArchive(), TestNetwork.getNodeId(index)))
              .map(decided -> decided.find(proposal.id()).orElseThrow().canRecordBallot())
              .toList());
    }
  }
}
