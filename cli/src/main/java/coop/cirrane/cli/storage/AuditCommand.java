package coop.cirrane.cli.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.audit.Auditor;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Re-verifies a whole ledger. */
@Command(name = "audit", description = "Re-verify every block, ballot and entry from the genesis.")
public final class AuditCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Mixin private LedgerSourceOptions source;
  @Mixin private Output output;

  @Option(
      names = "--follow",
      description =
          "Keep auditing new blocks, and compare the heads of all nodes. Stops at a fork or an invalid block.")
  private boolean isFollowing;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "End --follow after this time.")
  private @Nullable Duration duration;

  @Override
  public Integer call() throws IOException {
    checkArgument(duration == null || isFollowing, "--duration requires --follow");
    Genesis genesis = source.readGenesis();
    return runAudit(
        output,
        source,
        () -> isFollowing ? followNodes(genesis) : source.auditAll(genesis, output, (_, _) -> {}));
  }

  /** A command body that audits a ledger. */
  @FunctionalInterface
  interface AuditTask {
    Auditor.Report run() throws IOException;
  }

  /** Prints the report or the fault, and returns the exit code. */
  static int runAudit(Output output, AuditTask task) throws IOException {
    return runAudit(output, task, Optional::empty);
  }

  /** Also prints the age of the head up to which {@code task} has audited the nodes. */
  static int runAudit(Output output, LedgerSourceOptions source, AuditTask task)
      throws IOException {
    return runAudit(output, task, source::findAuditedHead);
  }

  private static int runAudit(Output output, AuditTask task, Supplier<Optional<Head>> findHead)
      throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    ObjectNode result = Output.createObject();
    try {
      Auditor.Report report = task.run();
      long elapsedMs = Math.max(1, stopwatch.elapsed().toMillis());
      result.put("valid", true).setAll(Json.MAPPER.<ObjectNode>valueToTree(report));
      findHead
          .get()
          .ifPresent(head -> Provenances.addHeadTime(result, head.header().timestampMs()));
      output.printResult(
          result
              .put("elapsed_ms", elapsedMs)
              .put("entries_per_second", 1_000 * report.ledgerSize() / elapsedMs));
      return ExitCode.SUCCESS;
    } catch (VerificationException e) {
      output.printResult(result.put("valid", false).put("error", e.getMessage()));
      return ExitCode.NEGATIVE_RESULT;
    }
  }

  private Auditor.Report followNodes(Genesis genesis) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (RemoteLedger remote = source.connect(genesis);
        Auditor auditor =
            Auditor.create(genesis, NativeSignatureScheme.INSTANCE, new AuditProgress(output))) {
      String lastStatus = "";
      HeadMonitor monitor = new HeadMonitor(remote, auditor);
      do {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        monitor.pollHeads();
        String status =
            "audited "
                + auditor.awaitChecks().ledgerSize()
                + " entries; nodes without a valid, current head: "
                + monitor.getFailuresByUrl();
        if (!status.equals(lastStatus)) {
          output.printProgress(status);
          lastStatus = status;
        }
      } while (duration == null || stopwatch.elapsed().compareTo(duration) < 0);
      boolean hasAnswer = monitor.awaitLastHeads();
      output.printProgress("nodes that failed during this run: " + monitor.getLastFailuresByUrl());
      if (!hasAnswer) {
        throw new CommandException(ExitCode.UNAVAILABLE, "no node answered");
      }
      if (!monitor.getUnauditedUrls().isEmpty()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "the audit has not reached the verified heads of " + monitor.getUnauditedUrls());
      }
      return auditor.awaitChecks();
    }
  }
}
