package coop.cirrane.ledger.governance;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.epoch.SnapshotDraft;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the changes of the governance types into edits of the snapshot. docs/reference/ledger.md
 * gives their formats. The message of an exception from {@link #applyChanges} becomes an entry's
 * reason, so it is part of the ledger format.
 */
public final class Governance {
  private Governance() {}

  /** The edits of one proposal, and the snapshot that they produce. */
  public record Result(List<SnapshotChange> edits, Snapshot snapshot) {}

  /** Throws {@link IllegalArgumentException} if a governance change has the wrong form. */
  public static void checkForm(KeyChange change, int rulesVersion) {
    if (ProposalType.isGovernance(change.type(), rulesVersion)) {
      var _ = parseEffect(change, rulesVersion);
    }
  }

  /**
   * Applies the governance changes among {@code changes} to {@code base}, in order. Throws {@link
   * IllegalArgumentException} if one does not apply, or if the final snapshot is invalid.
   */
  public static Result applyChanges(
      Snapshot base, List<KeyChange> changes, int rulesVersion, SignatureScheme scheme) {
    SnapshotDraft draft = new SnapshotDraft(base);
    List<SnapshotChange> edits = new ArrayList<>();
    for (KeyChange change : changes) {
      if (ProposalType.isGovernance(change.type(), rulesVersion)) {
        edits.add(parseApprovedEffect(change, rulesVersion).createChange(draft, scheme));
        draft.applyChange(edits.getLast());
      }
    }
    Snapshot snapshot = draft.toSnapshot(base.epoch());
    CharterChanges.findImpliedChange(base, edits, snapshot).ifPresent(edits::add);
    return new Result(edits, snapshot);
  }

  /**
   * Rules version 1 admits any value under a type named {@code charter_change}, and such a proposal
   * can stay open across the upgrade. The parser's message is too long and unstable for a reason.
   */
  private static Effect parseApprovedEffect(KeyChange change, int rulesVersion) {
    try {
      return parseEffect(change, rulesVersion);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("the key or the value is no valid " + change.type(), e);
    }
  }

  private static Effect parseEffect(KeyChange change, int rulesVersion) {
    String id = change.key();
    Limits.checkIdentifier("key", id);
    JsonNode value = ValueFields.parseJson(change.value());
    return switch (change.type()) {
      case ProposalType.WEIGHT_CHANGE -> {
        checkArgument(value.isInt(), "value of a weight_change must be an integer weight");
        yield (_, _) -> new SnapshotChange.SetWeight(id, value.intValue());
      }
      case ProposalType.NODE_BAN -> {
        checkArgument(
            value.isTextual(), "value of a node_ban must be a string that gives the reason");
        yield (_, _) -> new SnapshotChange.RemoveNode(id);
      }
      case ProposalType.CHARTER_CHANGE -> CharterChanges.parseEffect(id, value);
      default -> MembershipChanges.parseEffect(id, value, rulesVersion);
    };
  }
}
