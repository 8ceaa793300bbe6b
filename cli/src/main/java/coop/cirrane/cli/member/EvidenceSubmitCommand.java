package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.ProofFiles;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.EvidencePreview;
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
import java.util.Optional;
import java.util.OptionalLong;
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
      description =
          "Evidence, an exported entry, or two records as the fields `node_id`, `first` and `second`.")
  private Path file;

  @Override
  public Integer call() throws IOException {
    EvidencePreview.Request request = readRequest();
    try (ClientSession session = new ClientSession(connection)) {
      Evidence given = request.evidence();
      List<ProvenEntry> entries =
          given instanceof Evidence.OfContradiction || given instanceof Evidence.OfChoices
              ? findRecordedEntries(session, given)
              : submitEvidence(session, request);
      ObjectNode report = Output.createObject();
      report.putArray("entries").addAll(Lists.transform(entries, EntryFormat::describeEntry));
      output.printResult(report);
      return ExitCode.SUCCESS;
    }
  }

  private EvidencePreview.Request readRequest() throws IOException {
    JsonNode document = ProofFiles.readTree(file);
    if (document.has("node_id")) {
      return Json.parse(Json.toBytes(document), EvidencePreview.Request.class);
    }
    if (document.path("entries").size() == 1) {
      document = document.at("/entries/0");
    }
    return EvidencePreview.Request.forEvidence(
        Json.parse(
            Json.toBytes(document.has("evidence") ? document.get("evidence") : document),
            Evidence.class));
  }

  /** No block takes such evidence as an input. */
  private List<ProvenEntry> findRecordedEntries(ClientSession session, Evidence evidence) {
    List<ProvenEntry> entries =
        readEntries(session, 0).stream().filter(item -> evidence.equals(item.evidence())).toList();
    checkArgument(
        !entries.isEmpty(),
        "no entry has the evidence in %s, and no block can take it; submit two records with node_id, first and second",
        file);
    return entries;
  }

  private static List<ProvenEntry> submitEvidence(
      ClientSession session, EvidencePreview.Request request) {
    EvidencePreview preview =
        session.call((client, timeout) -> client.previewEvidence(request, timeout));
    Evidence evidence = preview.evidence();
    Snapshot snapshot =
        session.call((client, timeout) -> client.getEpoch(evidence.epoch(), timeout)).snapshot();
    Set<String> unrecordedIds =
        evidence
            .streamOffenders()
            .mapToObj(index -> snapshot.getNode(index).nodeId())
            .collect(Collectors.toCollection(HashSet::new));
    List<ProvenEntry> entries = new ArrayList<>();
    for (long fromIndex = 0; ; ) {
      // The node that received it last may have crashed.
      session.call((client, timeout) -> client.submitEvidence(evidence, timeout));
      long ledgerSize = session.call(CirraneClient::getHead).ledgerSize();
      for (ProvenEntry item : readEntries(session, fromIndex)) {
        if (findCoveredNode(item, preview)
            .filter(unrecordedIds::contains)
            .filter(nodeId -> isSameVoter(session, snapshot, item, nodeId))
            .filter(unrecordedIds::remove)
            .isPresent()) {
          entries.add(item);
        }
      }
      if (unrecordedIds.isEmpty()) {
        return entries;
      }
      fromIndex = ledgerSize;
      session.call(
          (client, timeout) ->
              client.listEntries(EntryQuery.forRange(ledgerSize, 1), POLL_WAIT, timeout));
    }
  }

  /** A node that is admitted after a ban can have the ID of another voter. */
  private static boolean isSameVoter(
      ClientSession session, Snapshot snapshot, ProvenEntry item, String nodeId) {
    long epochNumber = requireNonNull(item.evidence()).epoch();
    if (epochNumber == snapshot.epoch()) {
      return true;
    }
    Snapshot named =
        session.call((client, timeout) -> client.getEpoch(epochNumber, timeout)).snapshot();
    return named.getVoterNumber(named.indexOf(nodeId))
        == snapshot.getVoterNumber(snapshot.indexOf(nodeId));
  }

  /** Returns the node of an entry that is, or stands for, the one that the evidence yields. */
  private static Optional<String> findCoveredNode(ProvenEntry item, EvidencePreview preview) {
    Evidence evidence = preview.evidence();
    Evidence recorded = requireNonNull(item.evidence());
    // An entry for records names the epoch of its block, and a pair of choices gets only one.
    boolean isCovered =
        recorded.kind() == evidence.kind()
            && (evidence instanceof Evidence.OfRecords
                ? recorded.epoch() >= evidence.epoch()
                    || findLastConflict(recorded).equals(findLastConflict(evidence))
                : recorded.epoch() == evidence.epoch());
    return switch (item.entry().content()) {
      case Entry.Offense offense when isCovered && !preview.isBlameless() ->
          Optional.of(offense.nodeId());
      // A key can be retired after the preview, or only some of the signers can have retired
      // theirs.
      case Entry.Conflict conflict
          when isCovered
              && (preview.isBlameless()
                  || !(evidence instanceof Evidence.OfRecords)
                  || (recorded instanceof Evidence.OfRecords
                      && EvidencePreview.Request.forEvidence(evidence).isAnsweredBy(recorded))) ->
          Optional.of(conflict.nodeId());
      default -> Optional.empty();
    };
  }

  private static OptionalLong findLastConflict(Evidence evidence) {
    return switch (evidence) {
      case Evidence.OfRecords pair ->
          pair.first().record().choices().findLastConflict(pair.second().record().choices());
      case Evidence.OfContradiction contradiction ->
          OptionalLong.of(contradiction.proposalNumber());
      default -> OptionalLong.empty();
    };
  }

  /** Returns the offenses, and then the conflicts. */
  private static List<ProvenEntry> readEntries(ClientSession session, long fromIndex) {
    List<ProvenEntry> entries = new ArrayList<>();
    for (EntryQuery.Kind kind : List.of(EntryQuery.Kind.OFFENSE, EntryQuery.Kind.CONFLICT)) {
      for (Long nextIndex = fromIndex; nextIndex != null; ) {
        EntryQuery query = EntryQuery.forKind(kind).withRange(nextIndex, ApiLimits.MAX_PAGE_SIZE);
        EntryList page = session.call((client, timeout) -> client.listEntries(query, timeout));
        entries.addAll(page.entries());
        nextIndex = page.nextIndex();
      }
    }
    return entries;
  }
}
