package coop.cirrane.simulation.invariant;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * No honest node signs two conflicting statements, across all of its processes and disks. The rules
 * are restated here, so that a fault in the production rules does not hide itself.
 */
final class SigningInvariant {
  private record WindowKey(String nodeId, long epoch, long window) {}

  private record SheetKey(String nodeId, long epoch, Digest openingHash) {}

  private final Map<WindowKey, List<Statement>> statements = new HashMap<>();
  private final Map<SheetKey, List<ChoiceVector>> sheets = new HashMap<>();

  void addVote(String nodeId, long epoch, Statement statement) {
    List<Statement> earlierStatements =
        statements.computeIfAbsent(
            new WindowKey(nodeId, epoch, statement.window()), _ -> new ArrayList<>());
    for (Statement earlier : earlierStatements) {
      boolean namesTwoBlocks =
          earlier.kind() == statement.kind()
              && earlier.view() == statement.view()
              && !earlier.equals(statement);
      if (namesTwoBlocks
          || finalizesNullifiedView(earlier, statement)
          || finalizesNullifiedView(statement, earlier)) {
        throw new Violation(
            Kind.CONFLICTING_SIGNATURES,
            "%s signed %s and %s in epoch %d".formatted(nodeId, earlier, statement, epoch));
      }
    }
    earlierStatements.add(statement);
  }

  private static boolean finalizesNullifiedView(Statement finalize, Statement nullify) {
    return finalize.kind() == VoteKind.FINALIZE
        && nullify.kind() == VoteKind.NULLIFY
        && finalize.view() >= nullify.view();
  }

  Set<Statement> listStatements(String nodeId) {
    return statements.entrySet().stream()
        .filter(entry -> entry.getKey().nodeId().equals(nodeId))
        .flatMap(entry -> entry.getValue().stream())
        .collect(Collectors.toSet());
  }

  Set<Sheet> listSheets(String nodeId) {
    return sheets.entrySet().stream()
        .filter(entry -> entry.getKey().nodeId().equals(nodeId))
        .flatMap(
            entry ->
                entry.getValue().stream()
                    .map(choices -> new Sheet(entry.getKey().openingHash(), choices)))
        .collect(Collectors.toSet());
  }

  /** Returns false if the sheet contradicts an earlier one for which {@code isExcused} holds. */
  boolean addSheet(
      String nodeId,
      long epoch,
      Digest openingHash,
      ChoiceVector choices,
      Predicate<Sheet> isExcused) {
    SheetKey key = new SheetKey(nodeId, epoch, openingHash);
    List<ChoiceVector> earlierSheets = sheets.computeIfAbsent(key, _ -> new ArrayList<>());
    for (ChoiceVector earlier : earlierSheets) {
      for (int position = 0; position < choices.size(); position++) {
        Choice first = earlier.get(position);
        Choice second = choices.get(position);
        if (first != second && first != Choice.BLANK && second != Choice.BLANK) {
          if (isExcused.test(new Sheet(openingHash, earlier))) {
            return false;
          }
          throw new Violation(
              Kind.CONFLICTING_SIGNATURES,
              "%s signed sheets %s and %s for batch %s"
                  .formatted(nodeId, earlier, choices, openingHash));
        }
      }
    }
    return earlierSheets.add(choices);
  }
}
