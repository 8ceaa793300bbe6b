package coop.cirrane.core.json;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.core.receipt.LateBallot;

/** The JSON form of a {@link ChoiceConflict}. */
final class ConflictForms {
  private ConflictForms() {}

  static void writeConflict(FieldWriter out, ChoiceConflict conflict) {
    out.putObject("opening_header", conflict.opening(), VoteForms::writeHeader)
        .put("position", conflict.position())
        .putObject("first", conflict.first(), ConflictForms::writeChoice)
        .putObject("second", conflict.second(), ConflictForms::writeChoice);
    if (conflict.decision() != null) {
      out.putObject("decision", conflict.decision(), ConflictForms::writeDecision);
    }
  }

  static ChoiceConflict readConflict(FieldReader in) {
    return new ChoiceConflict(
        in.getObject("opening_header", VoteForms::readHeader),
        in.getInt("position"),
        in.getObject("first", ConflictForms::readChoice),
        in.getObject("second", ConflictForms::readChoice),
        in.has("decision") ? in.getObject("decision", ConflictForms::readDecision) : null);
  }

  private static void writeChoice(FieldWriter out, LateBallot choice) {
    out.put("epoch", choice.epoch());
    if (choice.ballot() != null) {
      out.putObject("ballot", choice.ballot(), VoteForms::writeBallotProof);
    } else {
      out.putObject("record", requireNonNull(choice.record()), VoteForms::writeLateBallots);
    }
  }

  private static LateBallot readChoice(FieldReader in) {
    long epoch = in.getLong("epoch");
    return in.has("record")
        ? new LateBallot(epoch, null, in.getObject("record", VoteForms::readLateBallots))
        : new LateBallot(epoch, in.getObject("ballot", VoteForms::readBallotProof), null);
  }

  private static void writeDecision(FieldWriter out, ChoiceConflict.DecisionProof decision) {
    out.putObject("entry", decision.entry(), ReceiptForms::writeEntry)
        .putDigests("inclusion_path", decision.inclusionPath())
        .putObject("head", decision.head(), VoteForms::writeHead);
  }

  private static ChoiceConflict.DecisionProof readDecision(FieldReader in) {
    return new ChoiceConflict.DecisionProof(
        in.getObject("entry", ReceiptForms::readEntry),
        in.getDigests("inclusion_path"),
        in.getObject("head", VoteForms::readHead));
  }
}
