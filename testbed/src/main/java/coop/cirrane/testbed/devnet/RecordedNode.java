package coop.cirrane.testbed.devnet;

import com.google.common.reflect.ClassPath;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Main;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The node of {@link StartupTraining} whose run becomes the startup cache of all nodes. It leaves
 * out the comb verifier, since the JVM cannot write a cache after it has loaded the Vector API.
 */
public final class RecordedNode {
  /** The name of a hidden class holds a plus sign, and no other run has that class. */
  private static final Pattern INITIALIZED_CLASS = Pattern.compile("Initializing '([^'+]+)'");

  private static final String CLASS_LOG_NAME = "class-init.log";
  private static final Duration COMPILER_IDLE_TIME = Duration.ofMillis(500);

  private RecordedNode() {}

  /** The process runs until its standard input is closed. It then writes {@code classList}. */
  static Process startProcess(List<String> javaCommand, Path configFile, Path classList)
      throws IOException {
    List<String> command = new ArrayList<>(javaCommand);
    command.addAll(
        List.of(
            // Every node compiles what this one does, so code that runs only at a start stays out.
            "-XX:Tier3InvocationThreshold=1000",
            "-XX:Tier3MinInvocationThreshold=500",
            "-XX:Tier3CompileThreshold=10000",
            // A call per peer is a hundred times rarer here than in a large network.
            "-XX:CompileCommand=CompileThresholdScaling,coop.cirrane.*::*,0.2",
            // A method that becomes hot is compiled, however long a slow machine takes for it.
            "-XX:TieredCompileTaskTimeout=300000",
            "-XX:CompilerThreadPriority=0",
            formatLogOption(configFile.resolveSibling(CLASS_LOG_NAME)),
            RecordedNode.class.getName(),
            configFile.toString(),
            classList.toString()));
    return new ProcessBuilder(command)
        .inheritIO()
        .redirectInput(ProcessBuilder.Redirect.PIPE)
        .start();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    loadClasses("coop\\.cirrane\\.(core|ledger|consensus|node|cli\\.node)\\..*");
    var output = new PrintWriter(Writer.nullWriter());
    var _ = Main.execute(output, output, "node", "--help");
    // A starting node sends the JVM a command through this server.
    var _ = ManagementFactory.getPlatformMBeanServer();
    Path configFile = Path.of(arguments[0]);
    try (var _ = CirraneNode.start(NodeConfig.read(configFile))) {
      System.in.readAllBytes();
    }
    Files.write(
        Path.of(arguments[1]),
        parseClassNames(
            Files.readString(
                configFile.resolveSibling(CLASS_LOG_NAME), StandardCharsets.ISO_8859_1)));
    awaitIdleCompilers();
    System.exit(ExitCode.SUCCESS);
  }

  /** Puts the classes of rare paths into the cache too. */
  static void loadClasses(String nameRegex) throws IOException {
    Pattern namePattern = Pattern.compile(nameRegex);
    var _ =
        ClassPath.from(RecordedNode.class.getClassLoader()).getTopLevelClasses().stream()
            .filter(info -> namePattern.matcher(info.getName()).matches())
            .map(ClassPath.ClassInfo::load)
            .toList();
  }

  static String formatLogOption(Path log) {
    return "-Xlog:class+init=info:file=\"" + log + "\":none";
  }

  /** Returns the classes in the JVM's {@code log} of class initialization, in its order. */
  static List<String> parseClassNames(String log) {
    return INITIALIZED_CLASS
        .matcher(log)
        .results()
        .map(match -> match.group(1).replace('/', '.'))
        .toList();
  }

  /** The cache lists a method only once it is compiled. */
  private static void awaitIdleCompilers() throws InterruptedException {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    long compileTimeMs;
    do {
      compileTimeMs = compilers.getTotalCompilationTime();
      Thread.sleep(COMPILER_IDLE_TIME);
    } while (compilers.getTotalCompilationTime() > compileTimeMs);
  }
}
