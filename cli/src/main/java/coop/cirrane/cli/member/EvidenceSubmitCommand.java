package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.ProofFiles;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Submits evidence until the ledger records it. */
@Command(
    name = "submit",
    description = "Submit evidence, and wait until the ledger records each offender.")
final class EvidenceSubmitCommand implements Callable<Integer> {
  private static final Duration POLL_WAIT = Duration.ofSeconds(1);

  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "FILE",
      description = "Evidence, an exported offense, or a JSON object with the field `evidence`.")
  private Path file;

  @Override
  public Integer call() throws IOException {
    JsonNode document = ProofFiles.readTree(file);
    if (document.path("entries").size() == 1) {
      document = document.at("/entries/0");
    }
    Evidence evidence =
        Json.parse(
            Json.toBytes(document.has("evidence") ? document.get("evidence") : document),
            Evidence.class);
    try (ClientSession session = new ClientSession(connection)) {
      session.call((client, timeout) -> client.submitEvidence(evidence, timeout));
      Snapshot snapshot =
          session.call((client, timeout) -> client.getEpoch(evidence.epoch(), timeout)).snapshot();
      Set<String> unrecordedIds =
          evidence
              .streamOffenders()
              .mapToObj(index -> snapshot.getNode(index).nodeId())
              .collect(Collectors.toCollection(HashSet::new));
      ObjectNode report = Output.createObject();
      ArrayNode rows = report.putArray("entries");
      for (long fromIndex = 0; ; ) {
        long ledgerSize = session.call(CirraneClient::getHead).ledgerSize();
        for (ProvenEntry item : readOffenses(session, fromIndex)) {
          if (item.entry().content() instanceof Entry.Offense offense
              && offense.offenseEpoch() == evidence.epoch()
              && offense.kind() == evidence.kind()
              && unrecordedIds.remove(offense.nodeId())) {
            rows.add(EntryFormat.describeEntry(item));
          }
        }
        if (unrecordedIds.isEmpty()) {
          output.printResult(report);
          return ExitCode.SUCCESS;
        }
        fromIndex = ledgerSize;
        // The node that received it may have crashed.
        session.call((client, timeout) -> client.submitEvidence(evidence, timeout));
        session.call(
            (client, timeout) ->
                client.listEntries(EntryQuery.forRange(ledgerSize, 1), POLL_WAIT, timeout));
      }
    }
  }

  private static List<ProvenEntry> readOffenses(ClientSession session, long fromIndex) {
    List<ProvenEntry> offenses = new ArrayList<>();
    for (Long nextIndex = fromIndex; nextIndex != null; ) {
      EntryQuery query = EvidenceListCommand.OFFENSES.withRange(nextIndex, ApiLimits.MAX_PAGE_SIZE);
      EntryList page = session.call((client, timeout) -> client.listEntries(query, timeout));
      offenses.addAll(page.entries());
      nextIndex = page.nextIndex();
    }
    return offenses;
  }
}
