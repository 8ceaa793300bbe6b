package coop.cirrane.cli.report;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.EntryPages;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.cli.Times;
import coop.cirrane.cli.member.FilterOptions;
import coop.cirrane.cli.table.CsvLines;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.HeightReader;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.Participation;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reports a period's decisions and how each member voted. */
@Command(
    name = "report",
    description =
        "Report a period's decisions, and each member's participation and dissent. --timeout limits each request.")
public final class ReportCommand implements Callable<Integer> {
  private static final int MAX_LISTED_COUNT = 100_000;
  private static final int DEFAULT_TEXT_COUNT = 1_000;
  private static final ImmutableList<String> DECISION_COLUMNS =
      ImmutableList.of(
          "ledger_index",
          "time",
          "outcome",
          "proposal_id",
          "member_id",
          "yes_weight",
          "no_weight",
          "abstain_weight",
          "required_weight",
          "total_weight",
          "dissenters",
          "effective",
          "change_count",
          "type",
          "key",
          "value",
          "rationale");

  private static final ImmutableList<String> MEMBER_COLUMNS =
      ImmutableList.of(
          "member_id",
          "yes_count",
          "no_count",
          "abstain_count",
          "absent_count",
          "late_count",
          "split_count",
          "dissent_count",
          "proposed_count");

  /** What a CSV report holds. */
  enum Section {
    MEMBERS,
    DECISIONS
  }

  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private FilterOptions filterOptions;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TIME",
      description = "The start: an ISO 8601 time, or a date in UTC.")
  private String startText;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "TIME",
      description = "The end: a time, which is excluded, or a date, which is included.")
  private String endText;

  @Option(
      names = "--csv",
      paramLabel = "SECTION",
      description = "Print members or decisions as CSV.")
  private @Nullable Section csvSection;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description =
          "List at most N decisions (default: 1000, or 100000 with --json). The counts and CSV cover all.")
  private @Nullable Integer limit;

  @Option(
      names = "--recount",
      description = "Count every decision from its proof, even if a mirror has stored counts.")
  private boolean recounts;

  private final Participation participation = new Participation();

  private final ArrayNode decisions = Output.createArray();
  private final CsvLines decisionLines = new CsvLines(DECISION_COLUMNS);
  private final boolean isTerminal =
      Stream.ofNullable(System.console()).anyMatch(Console::isTerminal);
  private int maxListedCount;
  private long decisionCount;
  private boolean mayUseStoredCounts;
  private @Nullable Provenance storedProvenance;

  @Override
  public Integer call() throws IOException {
    TimeRange period =
        new TimeRange(Times.parseStartMs("--from", startText), Times.parseEndMs("--to", endText));
    checkArgument(csvSection == null || !output.isJson(), "--csv excludes --json");
    maxListedCount =
        Objects.requireNonNullElse(limit, output.isJson() ? MAX_LISTED_COUNT : DEFAULT_TEXT_COUNT);
    checkArgument(
        maxListedCount >= 0 && maxListedCount <= MAX_LISTED_COUNT,
        "--limit must be in 0..%s, got %s",
        MAX_LISTED_COUNT,
        limit);
    Provenances provenances;
    try (ClientSession session = new ClientSession(connection)) {
      EntryQuery query = filterOptions.toQuery(session).withPeriod(period).withBallots();

      if (csvSection == Section.DECISIONS) {
        output.getStdout().print(decisionLines.formatHeader());
      }
      mayUseStoredCounts = !recounts && !query.isFiltered() && csvSection != Section.DECISIONS;
      EntryPages.Result result =
          EntryPages.visitEntries(
              session.getClient(),
              query,
              Long.MAX_VALUE,
              session.getTimeout(),
              (item, epoch) -> addEntry(item, epoch, query),
              (reader, nextIndex) ->
                  addStoredCounts(reader, nextIndex, period, session.getTimeout()));
      provenances = result.provenances();
      if (storedProvenance != null) {
        provenances = new Provenances();
        provenances.addAnswer(storedProvenance);
      }
      addMembers(session, period, result.head().head());
    }
    provenances.printIncompletePeriod(output, period);
    if (csvSection == null) {
      printReport(period, provenances);
      return ExitCode.SUCCESS;
    }
    provenances.printUnproved(output);
    if (csvSection == Section.MEMBERS) {
      CsvLines lines = new CsvLines(MEMBER_COLUMNS);
      output.getStdout().print(lines.formatHeader());
      listMemberRows().forEach(row -> output.getStdout().print(lines.formatRow(row)));
    }
    return ExitCode.SUCCESS;
  }

  /**
   * Returns whether a mirror has counted the rest of the period. A short period is counted from its
   * proofs alone.
   */
  private boolean addStoredCounts(
      HeightReader reader, long nextIndex, TimeRange period, Duration timeout) {
    if (!mayUseStoredCounts
        || decisionCount < Math.max(DEFAULT_TEXT_COUNT, csvSection == null ? maxListedCount : 0)) {
      return false;
    }
    mayUseStoredCounts = false;
    try {
      ClientSession.await(reader.findCounts(nextIndex, period, timeout))
          .ifPresent(
              stored -> {
                participation.addCounts(stored.counts());
                decisionCount +=
                    stored.counts().outcomes().values().stream().mapToLong(Long::longValue).sum();
                storedProvenance = stored.provenance();
              });
    } catch (ApiException e) {
      throw new CommandException(
          ExitCode.UNAVAILABLE, e.getMessage() + "; --recount needs no stored counts", e);
    }
    return storedProvenance != null;
  }

  private ArrayNode listMemberRows() {
    return Json.MAPPER.valueToTree(participation.toCounts().members());
  }

  /**
   * Lists the members of each epoch that overlaps {@code period}, whether or not it has decisions.
   */
  private void addMembers(ClientSession session, TimeRange period, @Nullable Head head) {
    long lastEpoch = head == null ? 0 : ReadPoint.create(head.header()).epoch();
    CirraneClient client = session.getClient();
    Snapshot snapshot = session.getGenesis().snapshot();
    for (EpochTransition transition :
        ClientSession.await(client.getTransitions(lastEpoch, session.getTimeout()))) {
      long endMs = transition.closingHead().header().timestampMs();
      if (endMs >= period.untilMs()) {
        break;
      }
      if (endMs >= period.sinceMs()) {
        participation.addMembers(snapshot);
      }
      snapshot = SnapshotChange.applyAll(snapshot, snapshot.epoch() + 1, transition.changes());
    }
    participation.addMembers(snapshot);
  }

  private void addEntry(ProvenEntry item, Epoch epoch, EntryQuery query) {
    if (!(item.entry().content() instanceof Entry.Decision decision)) {
      return;
    }
    Proposal proposal = requireNonNull(item.proposal()).proposal();
    List<String> dissenterIds =
        participation.addDecision(
            proposal.memberId(),
            decision.outcome(),
            requireNonNull(item.ballots()),
            epoch.snapshot());

    if (++decisionCount % ApiLimits.MAX_PAGE_SIZE == 0 && output.getStdout().checkError()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE, "the report ends after " + decisionCount + " decisions");
    }
    if (csvSection == null ? decisions.size() == maxListedCount : csvSection != Section.DECISIONS) {
      return;
    }
    ObjectNode row =
        Output.createObject()
            .put("ledger_index", item.entry().index())
            .put("time", Times.formatTime(item.entry().timestampMs()))
            .put("outcome", Json.toName(decision.outcome()))
            .put("proposal_id", decision.proposalId().toHex())
            .put("member_id", proposal.memberId())
            .put("yes_weight", decision.yesWeight())
            .put("no_weight", decision.noWeight())
            .put("abstain_weight", decision.abstainWeight())
            .put("required_weight", epoch.getRequiredWeight(proposal))
            .put("total_weight", epoch.snapshot().totalWeight())
            .put("dissenters", String.join(" ", dissenterIds))
            .put("effective", Times.formatTime(proposal.effectiveMs()))
            .put("change_count", proposal.changeCount());
    String rationale = Strings.emptyToNull(proposal.rationale());
    if (csvSection == Section.DECISIONS) {
      proposal.changes().stream()
          .filter(query::matchesChange)
          .forEach(
              change ->
                  printCsvLine(
                      decisionLines.formatRow(putChange(row, change).put("rationale", rationale))));
      return;
    }
    if (proposal.changeCount() == 1) {
      putChange(row, proposal.changes().getFirst());
    } else if (output.isJson()) {
      ArrayNode changes = row.putNull("type").putNull("key").putNull("value").putArray("changes");
      proposal.changes().forEach(change -> putChange(changes.addObject(), change));
    } else {
      row.put("type", String.join(" ", proposal.types()))
          .put("key", "(" + proposal.changeCount() + " keys)")
          .putNull("value");
    }
    row.put("rationale", rationale);
    if (output.isJson()) {
      row.set("dissenters", Json.MAPPER.valueToTree(dissenterIds));
    } else {
      row.remove(
          List.of("proposal_id", "no_weight", "abstain_weight", "total_weight", "change_count"));
    }
    decisions.add(row);
  }

  /** A file or a pipe gets the signed text. On a terminal it is escaped as in a table. */
  private void printCsvLine(String line) {
    output
        .getStdout()
        .print(isTerminal ? Output.escapeControlCharacters(line.stripTrailing()) + "\r\n" : line);
  }

  @CanIgnoreReturnValue
  private static ObjectNode putChange(ObjectNode row, KeyChange change) {
    return row.put("type", change.type()).put("key", change.key()).put("value", change.value());
  }

  private void printReport(TimeRange period, Provenances provenances) {
    ObjectNode report =
        Output.createObject()
            .put("from", Times.formatTime(period.sinceMs()))
            .put("to", Times.formatTime(period.untilMs()))
            .put("decision_count", decisionCount)
            .put("unlisted_decision_count", decisionCount - decisions.size());
    participation.toCounts().outcomes().forEach(report.putObject("outcomes")::put);
    report.set("decisions", decisions);
    report.set("members", listMemberRows());
    output.printResult(provenances.addFields(report, period));
  }
}
