package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenTallyTest {
  @Test
  void aTallyThatWaitedForItsQueryOmitsTheBallotsOfLaterBlocks(@TempDir Path directory)
      throws IOException {
    TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10);
    try (var storage =
        LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {})) {
      TestChain chain = new TestChain(network, storage.getStore());
      SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      Digest batch = chain.openBatch(proposal);
      chain.vote(batch, "y", 0);
      var routes = new OpenProposalRoutes(storage.getArchive(), null, null);
      var location = routes.findOpenLocation(chain.getState(), proposal.id()).orElseThrow();
      chain.vote(batch, "y", 1, 2, 3);

      assertEquals(10, routes.createOpenTally(location, 0).tally().yesWeight());
    }
  }
}
