package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.EvidenceProof;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves the evidence behind an entry. */
@Command(
    name = "export",
    description = "Save the proof of an offense or conflict entry as a file that verifies offline.")
final class EvidenceExportCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "LEDGER_INDEX")
  private long ledgerIndex;

  @Option(
      names = "--output",
      converter = OutputFileConverter.class,
      required = true,
      paramLabel = "FILE",
      description = "Where to save it.")
  private Path outputFile;

  @Override
  public Integer call() throws IOException {
    checkArgument(ledgerIndex >= 0, "LEDGER_INDEX must be >= 0, got %s", ledgerIndex);
    try (ClientSession session = new ClientSession(connection)) {
      EntryList page =
          session.call(
              (client, timeout) ->
                  client.listEntries(EntryQuery.forRange(ledgerIndex, 1), timeout));
      ProvenEntry item =
          page.entries().stream()
              .filter(found -> found.evidence() != null)
              .findFirst()
              .orElseThrow(
                  () ->
                      new CommandException(
                          ExitCode.NEGATIVE_RESULT,
                          "the ledger has no offense or conflict at index " + ledgerIndex));
      Evidence evidence = requireNonNull(item.evidence());
      Epoch epoch =
          session.call((client, timeout) -> client.getEpoch(item.entry().epoch(), timeout));
      if (epoch.rulesVersion() >= RulesVersion.FOURTH) {
        Json.writeFile(
            outputFile,
            session.call((client, timeout) -> client.getConflictProof(ledgerIndex, timeout)));
      } else if (evidence instanceof Evidence.OfClaims) {
        Json.writeFile(
            outputFile, new EvidenceProof(evidence, getTransitions(session, evidence.epoch())));
      } else {
        // Only the entry shows that no rejoin excuses the two choices.
        Head head = requireNonNull(page.proof()).head();
        HeadProof proof = new HeadProof(head, getTransitions(session, head.header().epoch()));
        Json.writeFile(outputFile, new EntryList(page.entries(), null, proof));
      }
      output.printResult(EntryFormat.describeEntry(item));
      return ExitCode.SUCCESS;
    }
  }

  private static List<EpochTransition> getTransitions(ClientSession session, long epoch) {
    return session.call((client, timeout) -> client.getTransitions(epoch, timeout));
  }
}
