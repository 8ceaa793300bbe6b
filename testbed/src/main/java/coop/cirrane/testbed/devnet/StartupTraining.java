package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ObjectArrays;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Main;
import coop.cirrane.cli.TemporaryDirectory;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;

/**
 * The run that the launcher records in the JVM's AOT caches: a temporary loopback network, the
 * common commands, and a load of each vote pattern. One node has its own JVM and its own cache,
 * which thus holds the profiles of a node in every role, and nothing else (journal/cold-start.md).
 */
public final class StartupTraining {
  /** The recorded node is the first. It leads often, and the others have a quorum without it. */
  private static final ImmutableList<Integer> WEIGHTS = ImmutableList.of(31, 25, 22, 14, 8);

  /** The full load needs six cores. An overloaded network would leave most paths untrained. */
  private static final int SLOWDOWN = Math.ceilDiv(6, Runtime.getRuntime().availableProcessors());

  private static final int RATE = 1_000 / SLOWDOWN;
  private static final int BLOCK_INTERVAL_MS = 15 * SLOWDOWN;
  private static final int LOAD_SECONDS = 4 + SLOWDOWN;

  private static final Duration PAUSE_START = Duration.ofSeconds(3);
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(2);

  private StartupTraining() {}

  /**
   * {@code arguments} are the output file for the names of the classes that the recorded node
   * initializes, and then the command line of its JVM without a main class.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    RecordedNode.loadClasses("coop\\.cirrane\\..*");
    Path directory = Files.createTempDirectory("cirrane-training-");
    try (var _ = new TemporaryDirectory(directory);
        Resources ports = new Resources()) {
      Devnet devnet = createNetwork(directory, ports);
      List<DevnetNode> nodes = devnet.readNodes();
      Process recordedNode =
          RecordedNode.startProcess(
              List.of(arguments).subList(1, arguments.length),
              devnet.getConfigFile(nodes.getFirst().nodeId()),
              Path.of(arguments[0]));
      try (Resources peers = new Resources()) {
        for (DevnetNode node : nodes.subList(1, nodes.size())) {
          peers.add(CirraneNode.start(NodeConfig.read(devnet.getConfigFile(node.nodeId()))));
        }
        runSteps(devnet, recordedNode);
      } finally {
        recordedNode.getOutputStream().close();
        recordedNode.waitFor();
      }
    }
    System.exit(ExitCode.SUCCESS);
  }

  private static void runSteps(Devnet devnet, Process recordedNode)
      throws IOException, InterruptedException {
    runMemberCommands(devnet);
    runLoad(devnet, "unanimous", LOAD_SECONDS, "--timeout=10s");
    Thread load =
        Thread.ofPlatform()
            .start(
                () ->
                    runLoad(
                        devnet,
                        "independent",
                        LOAD_SECONDS + PAUSE_DURATION.toSeconds(),
                        "--timeout=10s"));
    // The node then catches up, and decides the proposals that waited for its weight.
    List<NodeProcess> processes = NodeProcess.find(recordedNode.pid()).stream().toList();
    Thread.sleep(PAUSE_START);
    NodeProcess.sendSignal(NodeProcess.Signal.STOP, processes);
    Thread.sleep(PAUSE_DURATION);
    NodeProcess.sendSignal(NodeProcess.Signal.CONT, processes);
    load.join();
    runLoad(devnet, "delayed", LOAD_SECONDS, "--timeout=2s", "--backlog=100");
  }

  private static Devnet createNetwork(Path directory, Resources resources) throws IOException {
    var devnet = new Devnet(directory);
    // These settings give few nodes the relays and both kinds of ballot record of a large network.
    NodeOverrides overrides =
        CommandLine.populateCommand(
            new NodeOverrides(),
            "--set=replica.direct_send_limit=0",
            "--set=replica.min_ballot_group_size=2",
            "--set=replica.part_bytes=8192",
            "--set=replica.pipeline_depth=4",
            "--set=replica.block_interval_ms=" + BLOCK_INTERVAL_MS);
    var ports = resources.add(PortReservation.reserveEphemeral(WEIGHTS.size()));
    new NetworkCreator(devnet, null, ports::getPort, null, overrides)
        .createNetwork(WeightTable.createFromWeights(WEIGHTS));
    // The webhook shares Netty's TLS code with the peers, and would else deoptimize it at first
    // use.
    WebhookPlan.enableLoopbackTls(devnet);
    return devnet;
  }

  private static void runMemberCommands(Devnet devnet) throws IOException {
    DevnetNode first = devnet.readNodes().getFirst();
    Path genesis = devnet.getGenesisFile();
    Path receipt = devnet.getDirectory().resolve("receipt.json");
    runCommand(
        "propose",
        "--node",
        first.apiUrl(),
        "--genesis",
        genesis,
        "--receipt",
        receipt,
        "--member-key",
        devnet.getMemberKeyFile(first.memberId()),
        "--type",
        ProposalType.DISPATCH_RULE,
        "--key",
        "reserve",
        "--value",
        "{\"mw\":1}");
    runCommand("head", "--node", first.apiUrl(), "--genesis", genesis, "--json");
    runCommand("verify", receipt, "--genesis", genesis);
    runCommand("--help");
  }

  private static void runLoad(Devnet devnet, String votePattern, long seconds, Object... options) {
    Object[] arguments = {
      "bench",
      "--dir",
      devnet.getDirectory(),
      "--votes",
      votePattern,
      "--rate=" + RATE,
      "--duration=" + seconds + "s",
      "--head-reads=5"
    };
    runCommand(ObjectArrays.concat(arguments, options, Object.class));
  }

  private static void runCommand(Object... arguments) {
    var log = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode = Main.execute(log, log, words);
    checkState(exitCode == ExitCode.SUCCESS, "%s exited with %s", words[0], exitCode);
  }
}
