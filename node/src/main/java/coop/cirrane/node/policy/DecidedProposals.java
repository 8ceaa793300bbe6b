package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.OutcomeLookup;
import coop.cirrane.node.policy.rules.RuleSet;
import java.util.Optional;
import java.util.OptionalLong;

/** Tells whether this node can still record a late ballot on a decided proposal. Thread-safe. */
public interface DecidedProposals {
  /**
   * A proposal with an outcome.
   *
   * @param canRecordBallot whether this node was in the deciding epoch and has no ballot in any
   *     epoch
   * @param isImplemented see {@link RuleSet#isImplemented}
   */
  record Decision(
      Digest openingHash,
      int position,
      long deadlineMs,
      boolean canRecordBallot,
      boolean isImplemented) {}

  Optional<Decision> find(Digest proposalId);

  static DecidedProposals create(LedgerArchive archive, String nodeId) {
    return proposalId -> {
      OptionalLong ledgerIndex = OutcomeLookup.findUnexpiredDecisionIndex(archive, proposalId);
      if (ledgerIndex.isEmpty()) {
        return Optional.empty();
      }
      EntryDetails details = archive.readEntryDetails(ledgerIndex.getAsLong(), 1).getFirst();
      Entry entry = details.entry();
      var content = (Entry.Decision) entry.content();
      Proposal proposal = details.proposal().orElseThrow().proposal();
      int nodeIndex = archive.findEpoch(entry.epoch()).orElseThrow().snapshot().indexOf(nodeId);
      return Optional.of(
          new Decision(
              content.openingHash(),
              content.position(),
              proposal.deadlineMs(),
              nodeIndex >= 0
                  && archive.readRecordedChoices(entry.index()).get(nodeIndex) == Choice.BLANK
                  && !hasEarlierBallot(archive, nodeId, entry),
              RuleSet.isImplemented(proposal)));
    };
  }

  /** A boundary empties the tallies, but a ballot of an earlier epoch still binds the node. */
  private static boolean hasEarlierBallot(LedgerArchive archive, String nodeId, Entry entry) {
    var decision = (Entry.Decision) entry.content();
    BlockHeader opening =
        archive
            .createReceipt(entry.index(), archive.findLatestHead().orElseThrow(), entry.epoch())
            .openingHeader();
    for (long epoch = opening.epoch(); epoch < entry.epoch(); epoch++) {
      int nodeIndex = archive.findEpoch(epoch).orElseThrow().snapshot().indexOf(nodeId);
      if (nodeIndex >= 0
          && archive.readBallots(opening, epoch, decision.position()).stream()
              .anyMatch(ballot -> ballot.attestation().hasSigner(nodeIndex))) {
        return true;
      }
    }
    return false;
  }
}
