package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.ClassPath;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Main;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The run that the launcher records in the JVM's AOT cache: temporary loopback networks in one
 * process, the common commands, and a short load. The load gives the cache the method profiles of
 * leaders, relays and collectors, so that a new node need not collect them (journal/cpu-cost.md).
 */
public final class StartupTraining {
  private static final int BLOCK_INTERVAL_MS = 10;
  private static final String POLICY =
      "{version: 1, rules: [{when: 'key != \"reserve\" || value.mw > 0', vote: yes}]}";

  private interface NetworkTask {
    void run(Devnet devnet) throws IOException;
  }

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
      Path policyFile = Files.writeString(directory.resolve("policy.yaml"), POLICY);
      runNetwork(
          directory.resolve("rules"),
          policyFile,
          devnet -> {
            runMemberCommands(devnet);
            runLoad(devnet, "unanimous", "--timeout=10s");
          });
      runNetwork(
          directory.resolve("patterns"),
          null,
          devnet -> {
            runLoad(devnet, "independent", "--timeout=10s");
            runLoad(devnet, "delayed", "--timeout=2s", "--backlog=100");
          });
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    System.exit(ExitCode.SUCCESS);
  }

  private static void runNetwork(Path directory, @Nullable Path policyFile, NetworkTask task)
      throws IOException {
    try (Resources resources = new Resources()) {
      task.run(ScratchNetwork.start(directory, policyFile, BLOCK_INTERVAL_MS, resources));
    }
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

  private static void runLoad(Devnet devnet, String votePattern, Object... options) {
    Object[] arguments = {
      "bench",
      "--dir",
      devnet.getDirectory(),
      "--votes",
      votePattern,
      "--rate=1000",
      "--duration=3s",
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
