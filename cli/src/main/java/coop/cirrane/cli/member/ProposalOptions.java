package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Times;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin with the options that define one proposal or a file of them. */
final class ProposalOptions {
  @Option(
      names = "--member-key",
      required = true,
      paramLabel = "FILE",
      description = "The member's private key.")
  private Path memberKeyFile;

  @Option(names = "--type", paramLabel = "TYPE", description = "A proposal type of the ledger.")
  private @Nullable String type;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description =
          "What the proposal sets; a node ID for weight_change and node_ban, a type for charter_change.")
  private @Nullable String key;

  @Option(
      names = "--value",
      paramLabel = "JSON",
      description = "The new value; the weight for weight_change, a reason string for node_ban.")
  private @Nullable String value;

  @Option(
      names = "--expected-version",
      paramLabel = "N|current",
      description =
          "Take effect only if the key has this version (0: never set), or still has the version that it has now.")
  private @Nullable String expectedVersion;

  @Option(
      names = "--effective",
      paramLabel = "TIME",
      description =
          "The value is in force from this ISO 8601 time, or from this date in UTC (default: when it passes).")
  private @Nullable String effectiveTime;

  @Option(
      names = "--rationale",
      paramLabel = "TEXT",
      description = "Why the change is proposed. It is signed and recorded.")
  private String rationale = "";

  @Option(
      names = "--deadline",
      defaultValue = "1h",
      paramLabel = "DURATION",
      description = "How long nodes may vote, up to 30d (default: ${DEFAULT-VALUE}).")
  private Duration deadline;

  @Option(
      names = "--deadline-from",
      paramLabel = "TIME",
      description =
          "Count deadlines from this time, if `status` says that the ledger's time is ahead.")
  private @Nullable String deadlineStart;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description =
          "A CSV or .jsonl file with type, key, value, and optionally deadline, expected_version, effective and rationale; or a table of every node_id and its weight.")
  private @Nullable Path file;

  @Option(
      names = "--atomic",
      description = "Make all rows of --file one proposal, which applies entirely or not at all.")
  private boolean isAtomic;

  @Option(
      names = "--literal",
      description =
          "Sign keys, rationales and a JSON file's strings as written, although they look altered or mistyped.")
  private boolean isLiteral;

  boolean hasFile() {
    return file != null;
  }

  boolean isAtomic() {
    return isAtomic;
  }

  MemberKey readMemberKey() throws IOException {
    return MemberKey.read(memberKeyFile);
  }

  List<Row<Proposal>> createProposals(ProposalFactory factory, Output output) throws IOException {
    if (deadlineStart != null) {
      factory.setDeadlineStartMs(Times.parseStartMs("--deadline-from", deadlineStart));
    }
    ProposalDraft defaults =
        new ProposalDraft(
            List.of(),
            rationale,
            effectiveTime == null
                ? OptionalLong.empty()
                : OptionalLong.of(Times.parseStartMs("--effective", effectiveTime)),
            deadline);
    long version = parseExpectedVersion();
    if (file != null) {
      checkArgument(
          type == null && key == null && value == null,
          "--file excludes --type, --key and --value");
      checkArgument(
          version < 0,
          "--file takes only --expected-version current; give numbers in its column expected_version");
      return factory.createProposals(
          mergeRows(
              file,
              new ProposalFile(factory, defaults, version, isLiteral).readRows(file, output),
              factory,
              output));
    }
    checkArgument(!isAtomic, "--atomic requires --file");
    if (type == null || key == null || value == null) {
      throw new IllegalArgumentException("give --type, --key and --value, or --file");
    }
    if (!isLiteral) {
      KeyChecks.checkSingleKey(key);
    }
    KeyChange change = new KeyChange(factory.getTypeName(type), key, value, version);
    return factory.createProposals(
        List.of(new Row<>(1, factory.checkDraft(defaults.withChanges(List.of(change))))));
  }

  private long parseExpectedVersion() {
    if (expectedVersion == null) {
      return Proposal.ANY_VERSION;
    }
    if (expectedVersion.equalsIgnoreCase(ProposalDraft.CURRENT_VERSION_NAME)) {
      return ProposalDraft.CURRENT_VERSION;
    }
    long version = Objects.requireNonNullElse(Longs.tryParse(expectedVersion), -1L);
    checkArgument(
        version >= 0, "--expected-version must be >= 0 or \"current\", got %s", expectedVersion);
    return version;
  }

  /**
   * A weight has a meaning only beside the other weights. One by one, the rows would pass through
   * shares that nobody proposed, and could end there, so they always form one proposal.
   */
  private List<Row<ProposalDraft>> mergeRows(
      Path source, List<Row<ProposalDraft>> rows, ProposalFactory factory, Output output) {
    Predicate<Row<ProposalDraft>> isMerged =
        row ->
            isAtomic || row.value().changes().getFirst().type().equals(ProposalType.WEIGHT_CHANGE);
    List<Row<ProposalDraft>> mergedRows = rows.stream().filter(isMerged).toList();
    if (mergedRows.size() < 2) {
      return rows;
    }
    Row<ProposalDraft> merged = ProposalDraft.merge(source, mergedRows).map(factory::checkDraft);
    if (!isAtomic) {
      output.printProgress("The " + mergedRows.size() + " weight_change rows form one proposal.");
    }
    return Stream.concat(Stream.of(merged), rows.stream().filter(isMerged.negate()))
        .sorted(Comparator.comparingLong(Row::lineNumber))
        .toList();
  }
}
