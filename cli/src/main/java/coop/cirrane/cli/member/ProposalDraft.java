package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.table.Row;
import coop.cirrane.core.proposal.KeyChange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** What a member chooses of a proposal. A change may expect {@link #CURRENT_VERSION}. */
record ProposalDraft(
    List<KeyChange> changes, String rationale, OptionalLong effectiveMs, Duration deadline) {
  /** Stands for the version that the key has when the command runs. */
  static final long CURRENT_VERSION = -2;

  static final String CURRENT_VERSION_NAME = "current";

  private static final Duration MAX_DEADLINE = Duration.ofDays(30);

  ProposalDraft {
    checkArgument(
        deadline.isPositive() && deadline.compareTo(MAX_DEADLINE) <= 0,
        "deadline must be above 0 and at most 30d");
  }

  ProposalDraft withChanges(List<KeyChange> newChanges) {
    return new ProposalDraft(newChanges, rationale, effectiveMs, deadline);
  }

  boolean expectsCurrentVersion() {
    return changes.stream().anyMatch(change -> change.expectedVersion() == CURRENT_VERSION);
  }

  /** Merges rows of one change each into one proposal, with each distinct rationale on a line. */
  static Row<ProposalDraft> merge(Path file, List<Row<ProposalDraft>> rows) {
    Row<ProposalDraft> first = rows.getFirst();
    Map<List<String>, Long> lineNumbersByKey = new HashMap<>();
    Set<String> rationales = new LinkedHashSet<>();
    List<KeyChange> changes = new ArrayList<>();
    for (Row<ProposalDraft> row : rows) {
      ProposalDraft draft = row.value();
      KeyChange change = draft.changes.getFirst();
      Long previousLineNumber =
          lineNumbersByKey.put(List.of(change.type(), change.key()), row.lineNumber());
      checkArgument(
          previousLineNumber == null,
          "%s, line %s: line %s of the same proposal already sets the key \"%s\"",
          file,
          row.lineNumber(),
          previousLineNumber,
          change.key());
      checkArgument(
          draft.deadline.equals(first.value().deadline)
              && draft.effectiveMs.equals(first.value().effectiveMs),
          "%s, line %s: %s differs from line %s, but the rows of one proposal share it",
          file,
          row.lineNumber(),
          draft.deadline.equals(first.value().deadline) ? "effective" : "deadline",
          first.lineNumber());
      rationales.add(draft.rationale);
      changes.add(change);
    }
    rationales.remove("");
    return new Row<>(
        rows.stream().map(Row::lineNumber).toList(),
        new ProposalDraft(
            changes,
            String.join("\n", rationales),
            first.value().effectiveMs,
            first.value().deadline));
  }
}
