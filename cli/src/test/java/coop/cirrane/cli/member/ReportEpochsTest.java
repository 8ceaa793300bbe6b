package coop.cirrane.cli.member;

import static coop.cirrane.node.api.ApiCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.EntryPages;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ledger with more epochs than a verifier retains. */
class ReportEpochsTest {
  private static final int EPOCH_COUNT = 75;
  private static final int FIRST_WEIGHT = 10;

  @Test
  void theRequestCountDoesNotGrowWithTheEpochs(@TempDir Path directory) throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory);
        FaultyNode proxy = new FaultyNode(cluster)) {
      CirraneClient client = cluster.createClient(cluster.getUrl(0));
      for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
        SignedProposal proposal =
            cluster.createProposal(
                cluster.getMemberKey(0),
                ProposalType.WEIGHT_CHANGE,
                "node-4",
                String.valueOf(FIRST_WEIGHT + epoch % 2),
                600_000);
        assertEquals(Outcome.PASSED, client.propose(proposal, TIMEOUT).join().outcome());
      }
      AtomicInteger requestCount = new AtomicInteger();
      for (int epoch = 0; epoch <= 2 * EPOCH_COUNT; epoch++) {
        proxy.editAnswers("/v1/epochs/" + epoch, _ -> requestCount.incrementAndGet());
      }
      CommandResult.runCommand(
              "report",
              "--from=2020-01-01",
              "--to=2100-01-01",
              "--timeout=90s",
              "--node=" + proxy.getUrl(),
              "--genesis=" + cluster.getGenesisFile())
          .assertExitCode(0);
      assertTrue(requestCount.get() <= 2, requestCount + " requests for transitions");

      EntryPages.visitEntries(
          client,
          EntryQuery.forRange(0, 1),
          Long.MAX_VALUE,
          TIMEOUT,
          (item, epoch) -> {
            assertEquals(item.entry().epoch(), epoch.number());
            assertEquals(
                client.getEpoch(epoch.number(), TIMEOUT).join().snapshot(), epoch.snapshot());
          });
    }
  }
}
