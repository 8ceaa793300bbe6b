package coop.cirrane.simulation.invariant;

import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * No honest node signs two conflicting statements, across all of its processes and disks. The rules
 * are restated here, so that a fault in the production rules does not hide itself.
 */
final class SigningInvariant {
  private record WindowKey(String nodeId, long epoch, long window) {}

  private final Map<WindowKey, List<Statement>> statements = new HashMap<>();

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
}
