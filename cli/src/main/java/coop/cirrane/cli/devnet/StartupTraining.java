package coop.cirrane.cli.devnet;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.ClassPath;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Main;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The run that the launcher records in the JVM's AOT cache: a temporary loopback network in one
 * process, and the common commands against it.
 */
public final class StartupTraining {
  private static final String POLICY = "{version: 1, rules: [{when: 'value.mw > 0', vote: yes}]}";

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    var _ =
        ClassPath.from(StartupTraining.class.getClassLoader())
            .getTopLevelClassesRecursive("coop.cirrane")
            .stream()
            .map(ClassPath.ClassInfo::load)
            .toList();
    Path directory = Files.createTempDirectory("cirrane-training-");
    try {
      runNetwork(directory);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    System.exit(ExitCode.SUCCESS);
  }

  private static void runNetwork(Path directory) throws IOException {
    var devnet = new Devnet(directory.resolve("network"));
    Path policyFile = Files.writeString(directory.resolve("policy.yaml"), POLICY);
    new NetworkCreator(
            devnet,
            null,
            Ports.findBasePort(Limits.MIN_NODE_COUNT),
            policyFile,
            new NodeOverrides())
        .createNetwork(WeightTable.createUniform(Limits.MIN_NODE_COUNT));
    List<CirraneNode> nodes = new ArrayList<>();
    try {
      for (DevnetNode node : devnet.readNodes()) {
        nodes.add(CirraneNode.start(NodeConfig.read(devnet.getConfigFile(node.nodeId()))));
      }
      DevnetNode first = devnet.readNodes().getFirst();
      Path genesis = devnet.getGenesisFile();
      Path receipt = directory.resolve("receipt.json");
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
    } finally {
      nodes.forEach(CirraneNode::close);
    }
  }

  private static void runCommand(Object... arguments) {
    var log = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode = Main.execute(log, log, words);
    checkState(exitCode == ExitCode.SUCCESS, "%s exited with %s", words[0], exitCode);
  }
}
