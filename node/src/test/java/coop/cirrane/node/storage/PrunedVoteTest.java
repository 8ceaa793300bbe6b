package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.policy.BallotRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Manual votes at a node that has pruned its first entry. */
class PrunedVoteTest {
  @Test
  void anUnknownIdAffectsOnlyItsOwnResult(@TempDir Path directory) throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      CirraneClient client = cluster.createClient(cluster.getUrl(0));
      client.propose(cluster.createProposal("pruned", "1"), ApiCluster.TIMEOUT).join();
      VerifiedReceipt held = cluster.decideAndAwaitDeadline(0, "held");
      var ledger = (StateMachine) cluster.getNode(0).createNodeAccess().ledger();
      ((DiskLedgerStore) ledger.getContext().store)
          .writeIndex(
              new ArrayList<>(),
              manifest -> manifest.withPruned(new Manifest.Position(0, held.entry().index())));

      assertEquals(
          List.of("unavailable", "decided"),
          client
              .callOperatorRoute(
                  BallotRoutes.PATH,
                  Map.of(
                      "vote",
                      "yes",
                      "proposal_ids",
                      List.of(Digest.ZERO.toHex(), held.proposalId().toHex())),
                  cluster.readOperatorToken(0),
                  ApiCluster.TIMEOUT)
              .join()
              .findValuesAsText("result"));
    }
  }
}
