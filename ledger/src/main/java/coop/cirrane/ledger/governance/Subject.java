package coop.cirrane.ledger.governance;

import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import java.util.Optional;

/**
 * The node or the member that a governance change names.
 *
 * @param isAdded whether the change admits it
 */
public record Subject(String id, boolean isMember, boolean isAdded) {
  /** Requires a change that {@link Governance#checkForm} accepts. */
  public static Optional<Subject> findSubject(KeyChange change) {
    return switch (change.type()) {
      case ProposalType.WEIGHT_CHANGE, ProposalType.NODE_BAN ->
          Optional.of(new Subject(change.key(), false, false));
      case ProposalType.MEMBERSHIP_CHANGE -> {
        String action = ValueFields.getText(ValueFields.parseJson(change.value()), "action");
        yield Optional.of(
            new Subject(change.key(), action.endsWith("_member"), action.startsWith("add_")));
      }
      default -> Optional.empty();
    };
  }

  /** Returns the member of the node that an accepted change adds. */
  public static Optional<Subject> findOwner(KeyChange change) {
    return findSubject(change)
        .filter(subject -> subject.isAdded && !subject.isMember)
        .map(_ -> ValueFields.parseJson(change.value()).path("node"))
        .map(node -> new Subject(node.path("member_id").asText(), true, false));
  }
}
