package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.io.MoreFiles;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.runtime.Resources;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Four real nodes on empty volumes. The timeouts only bound a hang. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class FirstStartProcessTest {
  @TempDir private Path directory;

  private final Resources resources = new Resources();
  private Devnet devnet;

  @AfterEach
  void stopNodes() {
    resources.close();
  }

  private CommandResult runRecover(DevnetNode node, Object... arguments) {
    Path tokenFile = devnet.getConfigFile(node.nodeId()).resolveSibling("operator.token");
    return runCommand(
        "recover",
        "--node",
        node.apiUrl(),
        "--genesis",
        devnet.getGenesisFile(),
        "--token-file",
        tokenFile,
        List.of(arguments));
  }

  @Test
  void onlyTheOperatorsCommandCreatesAJournal() throws Exception {
    devnet = new Devnet(directory.resolve("network"));
    new NetworkCreator(
            devnet,
            null,
            resources.add(PortReservation.reserveEphemeral(4))::getPort,
            null,
            new NodeOverrides())
        .createNetwork(WeightTable.createUniform(4));
    List<DevnetNode> nodes = devnet.readNodes();
    DevnetNode first = nodes.getFirst();
    for (DevnetNode node : nodes) {
      NodeConfig config = NodeConfig.read(devnet.getConfigFile(node.nodeId()));
      MoreFiles.deleteRecursively(config.dataDirectory());
      CommandResult refused =
          runCommand(
              "node",
              "--config",
              devnet.getConfigFile(node.nodeId()),
              "--first-start-until",
              Instant.now().plus(Duration.ofHours(1)));
      assertEquals(ExitCode.BAD_INPUT, refused.exitCode(), refused.toString());
      resources.add(CirraneNode.start(config));
    }
    CommandResult status = runRecover(first);
    while (status.exitCode() == ExitCode.UNAVAILABLE
        || status.getJson().findPath("silent_weight").asInt() > 0) {
      Thread.sleep(200);
      status = runRecover(first);
    }
    assertEquals(List.of("false"), status.getJson().findValuesAsText("has_journal"));

    for (DevnetNode node : nodes.subList(0, 3)) {
      CommandResult result = runRecover(node, "--new-ledger");
      assertEquals(0, result.exitCode(), result.toString());
    }
    CommandResult proposed =
        runCommand(
            "propose",
            "--node",
            nodes.getLast().apiUrl(),
            "--genesis",
            devnet.getGenesisFile(),
            "--member-key",
            devnet.getMemberKeyFile(first.memberId()),
            "--type",
            "dispatch_rule",
            "--key",
            "reserve",
            "--value",
            "1",
            "--timeout",
            "120s");
    assertEquals(0, proposed.exitCode(), proposed.toString());
    assertEquals(ExitCode.BAD_INPUT, runRecover(first, "--new-ledger").exitCode());
  }
}
