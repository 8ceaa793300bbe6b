package coop.cirrane.cli.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import coop.cirrane.cli.EntryPages;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.FilterNames;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.PeriodOptions;
import coop.cirrane.cli.TemporaryDirectory;
import coop.cirrane.cli.WeightEpochs;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.audit.Auditor;
import coop.cirrane.node.audit.LedgerCopy;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes audited or proved entries to a file. */
@Command(
    name = "export",
    description =
        "Audit a ledger and write it as CSV, JSON Lines or archive segments. With --node and --since, --until or --ballots, only the selected entries are read, and each is proved against a head. It prints valid only if the file is also proved complete.")
public final class ExportCommand implements Callable<Integer> {
  enum Format {
    CSV,
    JSONL,
    SEGMENTS
  }

  @Mixin private LedgerSourceOptions source;
  @Mixin private Output output;

  @Option(
      names = "--format",
      required = true,
      paramLabel = "FORMAT",
      description = "csv, jsonl or segments.")
  private Format format;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "PATH",
      description =
          "A new file, or a new directory for segments. It appears only if the audit succeeds.")
  private Path outputPath;

  @Option(names = "--from", paramLabel = "INDEX", description = "The first ledger index to write.")
  private long fromIndex;

  @Option(names = "--to", paramLabel = "INDEX", description = "The ledger index to stop before.")
  private long toIndex = Long.MAX_VALUE;

  @Option(
      names = "--member",
      paramLabel = "ID",
      description = "Write only this member's proposals.")
  private @Nullable String memberId;

  @Option(names = "--type", paramLabel = "TYPE", description = "Write only proposals of this type.")
  private @Nullable String type;

  @Option(names = "--key", paramLabel = "KEY", description = "Write only proposals for this key.")
  private @Nullable String key;

  @Option(
      names = "--outcome",
      paramLabel = "OUTCOME",
      description = "Write only decisions with this outcome.")
  private @Nullable Outcome outcome;

  @Mixin private PeriodOptions periodOptions;

  @Option(
      names = "--ballots",
      description = "Add the nodes that voted yes, no or abstain, in time or late.")
  private boolean hasBallots;

  private long writtenCount;
  private @Nullable Epoch lastEpoch;
  private boolean hasMember;

  @Override
  public Integer call() throws IOException {
    Genesis genesis = source.readGenesis();
    checkArgument(
        fromIndex >= 0 && fromIndex <= toIndex,
        "expected 0 <= --from <= --to, got %s and %s",
        fromIndex,
        toIndex);
    EntryQuery query =
        new EntryQuery(
            fromIndex,
            1,
            EntryQuery.Kind.ANY,
            memberId,
            type,
            key,
            outcome,
            periodOptions.toRange(),
            false,
            hasBallots);
    checkArgument(
        format != Format.SEGMENTS
            || (toIndex == Long.MAX_VALUE && query.equals(EntryQuery.forRange(0, 1))),
        "--format segments writes the whole ledger and takes no filter");
    checkArgument(!Files.exists(outputPath), "%s exists", outputPath);
    Path staging =
        Files.createTempDirectory(
            requireNonNull(outputPath.toAbsolutePath().getParent()), ".export");
    try (var _ = new TemporaryDirectory(staging)) {
      Path stagedPath = staging.resolve("output");
      if (source.findDataDirectory().isEmpty()
          && (hasBallots || !query.period().equals(TimeRange.ALL))) {
        EntryPages.Result result =
            writeLines(
                stagedPath,
                query,
                visitor -> source.visitEntries(genesis, query, toIndex, visitor));
        publishFile(stagedPath);
        ObjectNode report = Output.createObject();
        if (result.provenances().isProved()) {
          report.put("valid", true);
        }
        report
            .put("audited", false)
            .put("entry_count", writtenCount)
            .put("ledger_size", result.head().ledgerSize())
            .put("ledger_root", result.head().ledgerRoot().toHex());
        result.provenances().printIncompletePeriod(output, query.period());
        output.printResult(result.provenances().addFields(report, query.period()));
        return ExitCode.SUCCESS;
      }
      return AuditCommand.runAudit(
          output,
          source,
          () -> {
            Auditor.Report report =
                format == Format.SEGMENTS
                    ? writeSegments(genesis, stagedPath)
                    : writeLines(
                        stagedPath,
                        query,
                        visitor ->
                            hasBallots
                                ? visitCopy(genesis, staging, query, visitor)
                                : visitChain(genesis, visitor));
            publishFile(stagedPath);
            return report;
          });
    }
  }

  private Auditor.Report writeSegments(Genesis genesis, Path directory) throws IOException {
    try (ArchiveWriter writer = new ArchiveWriter(directory, genesis.ledgerId())) {
      return source.auditAll(
          genesis,
          output,
          (_, archived) -> {
            try {
              writer.append(archived);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
  }

  private void publishFile(Path stagedPath) throws IOException {
    DurableFiles.sync(stagedPath);
    Files.move(stagedPath, outputPath);
    DurableFiles.syncParent(outputPath);
  }

  /** Passes entries to a visitor, each with its weight epoch, and returns what it has verified. */
  @FunctionalInterface
  private interface EntrySource<R> {
    R visitEntries(BiConsumer<ProvenEntry, Epoch> visitor) throws IOException;
  }

  private <R> R writeLines(Path file, EntryQuery query, EntrySource<R> entries) throws IOException {
    EntryFormatter formatter = new EntryFormatter(format == Format.CSV, query);
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write(formatter.formatHeader());
      return entries.visitEntries(
          (item, epoch) -> {
            if (item.entry().index() >= fromIndex
                && item.entry().index() < toIndex
                && query.matches(item)) {
              try {
                writer.write(formatter.formatEntry(item, epoch.snapshot()));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
              writtenCount++;
            }
          });
    }
  }

  private Auditor.Report visitChain(Genesis genesis, BiConsumer<ProvenEntry, Epoch> visitor)
      throws IOException {
    addNames(Epoch.createFirst(genesis));
    List<List<SnapshotChange>> changesByEpoch = new ArrayList<>();
    WeightEpochs epochs = new WeightEpochs(Epoch.createFirst(genesis), changesByEpoch::get);
    Auditor.Report report =
        source.auditAll(
            genesis,
            output,
            (executed, _) -> {
              addNames(executed.epoch());
              visitBlock(executed, item -> visitor.accept(item, epochs.getEpoch(item.entry())));
              if (executed.block().header().closesEpoch()) {
                changesByEpoch.add(executed.snapshotChanges());
              }
            });
    checkNames();
    return report;
  }

  private void addNames(Epoch epoch) {
    if (lastEpoch == null || lastEpoch.number() != epoch.number()) {
      lastEpoch = epoch;
      hasMember |= memberId != null && epoch.snapshot().findMember(memberId).isPresent();
    }
  }

  private void checkNames() {
    if (type != null) {
      requireNonNull(lastEpoch).getType(type);
    }
    if (memberId != null) {
      FilterNames.checkMember(memberId, hasMember);
    }
  }

  private static void visitBlock(ExecutedBlock executed, Consumer<ProvenEntry> visitor) {
    Iterator<DecidedProposal> decisions = executed.decisions().iterator();
    for (Entry entry : executed.entries()) {
      visitor.accept(
          new ProvenEntry(
              entry,
              entry.content() instanceof Entry.Decision ? decisions.next().proposal() : null,
              null,
              null));
    }
  }

  /**
   * Late ballots follow their entry in the chain, so the audit ends before the first is written.
   */
  private Auditor.Report visitCopy(
      Genesis genesis, Path directory, EntryQuery query, BiConsumer<ProvenEntry, Epoch> visitor)
      throws IOException {
    try (LedgerCopy copy = new LedgerCopy(genesis, NativeSignatureScheme.INSTANCE, directory)) {
      addNames(Epoch.createFirst(genesis));
      Auditor.Report report =
          copy.auditBlocks(
              source.findDataDirectory().orElseThrow(),
              NativeSignatureScheme.INSTANCE,
              new AuditProgress(output).andThen((executed, _) -> addNames(executed.epoch())));
      checkNames();
      LedgerArchive archive = copy.getArchive();
      EntryFilter filter = new EntryFilter(null, memberId, type, key, outcome);
      long endIndex = Math.min(toIndex, archive.findFirstIndexAt(query.period().untilMs()));
      OptionalLong nextIndex =
          OptionalLong.of(Math.max(fromIndex, archive.findFirstIndexAt(query.period().sinceMs())));
      while (nextIndex.isPresent()) {
        EntryPage page =
            archive.listEntries(filter, nextIndex.getAsLong(), endIndex, ApiLimits.MAX_PAGE_SIZE);
        Map<Long, EntryBallots> ballotsByIndex =
            archive.readBallots(Lists.transform(page.entries(), EntryDetails::entry));
        for (EntryDetails details : page.entries()) {
          Entry entry = details.entry();
          visitor.accept(
              new ProvenEntry(
                  entry,
                  details.proposal().orElse(null),
                  null,
                  null,
                  ballotsByIndex.get(entry.index())),
              archive.findEpoch(entry.getWeightEpoch()).orElseThrow());
        }
        nextIndex = page.nextIndex();
      }
      return report;
    }
  }
}
