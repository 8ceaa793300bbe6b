package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.Optional;
import java.util.OptionalLong;

/** Tells whether this node can still record a late ballot on a decided proposal. Thread-safe. */
public interface DecidedProposals {
  /**
   * A proposal with an outcome.
   *
   * @param canRecordBallot whether this node was in the deciding epoch and has no ballot recorded
   */
  record Decision(
      Digest openingHash, int position, long deadlineMs, long decidedMs, boolean canRecordBallot) {}

  Optional<Decision> find(Digest proposalId);

  static DecidedProposals create(LedgerArchive archive, String nodeId) {
    return proposalId -> {
      OptionalLong ledgerIndex = archive.findDecisionIndex(proposalId);
      if (ledgerIndex.isEmpty()) {
        return Optional.empty();
      }
      EntryDetails details = archive.readEntryDetails(ledgerIndex.getAsLong(), 1).getFirst();
      Entry entry = details.entry();
      var content = (Entry.Decision) entry.content();
      int nodeIndex = archive.findEpoch(entry.epoch()).orElseThrow().snapshot().indexOf(nodeId);
      return Optional.of(
          new Decision(
              content.openingHash(),
              content.position(),
              details.proposal().orElseThrow().proposal().deadlineMs(),
              entry.timestampMs(),
              nodeIndex >= 0
                  && archive.readRecordedChoices(entry.index()).get(nodeIndex) == Choice.BLANK));
    };
  }
}
