package coop.cirrane.cli;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.node.audit.SegmentSource;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code cirrane} command. */
@Command(
    name = "cirrane",
    description = "A weighted Byzantine fault tolerant decision ledger.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nExit codes: 0 success, 1 negative result, 2 bad input, 3 unavailable or timed out.")
public final class Main {
  /** A JVM that cannot start exits with 1, so the launcher gets a negative result as this code. */
  private static final int LAUNCHER_NEGATIVE_RESULT = 65;

  /**
   * The subcommands in the order of the help text, as class names relative to this package. Picocli
   * inspects a command by reflection, so only the invoked one is loaded.
   */
  private static final ImmutableMap<String, String> SUBCOMMAND_CLASS_NAMES =
      ImmutableMap.<String, String>builder()
          .put("propose", "member.ProposeCommand")
          .put("receipt", "member.ReceiptCommand")
          .put("head", "member.HeadCommand")
          .put("consistency", "proof.ConsistencyCommand")
          .put("sign", "member.SignCommand")
          .put("submit", "member.SubmitCommand")
          .put("withdraw", "member.WithdrawCommand")
          .put("tally", "member.TallyCommand")
          .put("value", "member.ValueCommand")
          .put("keys", "member.KeysCommand")
          .put("history", "member.HistoryCommand")
          .put("list", "member.ListCommand")
          .put("report", "report.ReportCommand")
          .put("watch", "member.WatchCommand")
          .put("status", "member.StatusCommand")
          .put("evidence", "member.EvidenceCommand")
          .put("weights", "weights.WeightsCommand")
          .put("ballots", "policy.BallotsCommand")
          .put("verify", "proof.VerifyCommand")
          .put("audit", "storage.AuditCommand")
          .put("export", "storage.ExportCommand")
          .put("backup", "storage.BackupCommand")
          .put("extract", "storage.ExtractCommand")
          .put("restore", "storage.RestoreCommand")
          .put("policy", "policy.PolicyCommand")
          .put("node", "node.NodeCommand")
          .put("mirror", "mirror.MirrorCommand")
          .put("recover", "node.RecoverCommand")
          .put("signer", "node.SignerCommand")
          .put("ceremony", "ceremony.CeremonyCommand")
          .put("membership", "ceremony.MembershipCommand")
          .buildOrThrow();

  @Option(
      names = "--json",
      scope = ScopeType.INHERIT,
      description = "Print the result as one JSON value.")
  boolean isJson;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help text.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean isVersionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    Long launcherPid = Long.getLong("cirrane.launcherPid");
    if (launcherPid != null) {
      ProcessHandle.of(launcherPid)
          .map(ProcessHandle::onExit)
          .orElseGet(() -> CompletableFuture.completedFuture(ProcessHandle.current()))
          .thenRun(() -> System.exit(ExitCode.UNAVAILABLE));
    }
    int exitCode;
    try (var _ = new LibraryPreloader(List.of(arguments))) {
      exitCode =
          execute(
              new PrintWriter(System.out, true, StandardCharsets.UTF_8),
              new PrintWriter(System.err, true, StandardCharsets.UTF_8),
              arguments);
    }
    System.exit(
        launcherPid != null && exitCode == ExitCode.NEGATIVE_RESULT
            ? LAUNCHER_NEGATIVE_RESULT
            : exitCode);
  }

  /** Runs one command in this process and returns its exit code. */
  public static int execute(PrintWriter stdout, PrintWriter stderr, String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    String invokedName =
        Arrays.stream(arguments).filter(word -> !word.startsWith("-")).findFirst().orElse("");
    if (List.of("node", "signer", "mirror").contains(invokedName)) {
      stdout = TimeoutWriter.wrapWriter(stdout);
      stderr = TimeoutWriter.wrapWriter(stderr);
    }
    Map<String, String> classNames = findSubcommands(invokedName);
    boolean isKnown = classNames.containsKey(invokedName);
    classNames.forEach(
        (name, className) -> {
          if (!isKnown || name.equals(invokedName)) {
            commandLine.addSubcommand(name, loadClass(className));
          }
        });
    commandLine
        .getCommandSpec()
        .version(
            "cirrane "
                + Objects.requireNonNullElse(
                    Main.class.getPackage().getImplementationVersion(), "(unpackaged)"));
    ErrorReporter errorReporter = new ErrorReporter(List.of(arguments).contains("--json"));
    commandLine
        .setOut(stdout)
        .setErr(stderr)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, DurationConverter::parseDuration)
        .registerConverter(URI.class, ConnectionOptions::parseNodeUrl)
        .registerConverter(Path.class, LocalPaths::parsePath)
        .registerConverter(SegmentSource.class, LocalPaths::parseSource)
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter);
    int exitCode;
    try {
      exitCode =
          Arrays.stream(arguments).anyMatch(argument -> argument.contains("\uFFFD"))
              ? errorReporter.reportBadInput(
                  commandLine,
                  "an argument holds characters that the locale could not decode; set LC_ALL=C.UTF-8")
              : commandLine.execute(arguments);
    } catch (Error e) {
      exitCode = errorReporter.handleError(e, commandLine);
    }
    if (stdout.checkError()) {
      stderr.println("cirrane: a write to standard output failed, so the output is incomplete");
      exitCode = ExitCode.UNAVAILABLE;
    }
    stderr.flush();
    return exitCode;
  }

  /** Searches other modules only if {@code invokedName} is not a command of this one. */
  private static Map<String, String> findSubcommands(String invokedName) {
    Map<String, String> classNames = new LinkedHashMap<>();
    SUBCOMMAND_CLASS_NAMES.forEach(
        (name, className) -> classNames.put(name, Main.class.getPackageName() + "." + className));
    if (!classNames.containsKey(invokedName)) {
      ServiceLoader.load(CommandProvider.class)
          .forEach(provider -> classNames.putAll(provider.getClassNames()));
    }
    return classNames;
  }

  private static Class<?> loadClass(String className) {
    try {
      return Class.forName(className);
    } catch (ClassNotFoundException e) {
      throw new AssertionError("subcommand class " + className + " is missing", e);
    }
  }
}
