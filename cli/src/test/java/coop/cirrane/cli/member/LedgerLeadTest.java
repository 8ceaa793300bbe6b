package coop.cirrane.cli.member;

import coop.cirrane.cli.CommandResult;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerLeadTest {
  @Test
  void statusFailsWhileTheLedgersTimeIsAhead(@TempDir Path directory) throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      cluster
          .createClient(cluster.getUrl(0))
          .propose(cluster.createProposal("key", "1"), ApiCluster.TIMEOUT)
          .join();
      IntStream.range(0, 5).forEach(index -> cluster.setClockOffset(index, Duration.ofDays(-40)));
      TestSupport.waitUntil(
          "only the lead is reported",
          () ->
              cluster
                  .get(0, "/v1/status")
                  .body()
                  .matches(".*--deadline-from.*can pass every type.*"));
      CommandResult.runCommand(
              List.of("status", "--timeout=90s"),
              "--genesis",
              cluster.getGenesisFile(),
              "--node",
              cluster.getUrl(0))
          .assertExitCode(1);
    }
  }
}
