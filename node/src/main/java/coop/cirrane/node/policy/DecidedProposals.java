package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.OutcomeLookup;
import coop.cirrane.node.policy.rules.RuleSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Tells whether this node can still record a late ballot on a decided proposal. Thread-safe. */
public interface DecidedProposals {
  /**
   * A proposal with an outcome.
   *
   * @param canRecordBallot whether the deciding epoch has this node's ID under its member, with no
   *     ballot from then on
   * @param earlierChoice this node's last ballot of an earlier epoch, which a boundary voided, or
   *     blank
   * @param isImplemented see {@link RuleSet#isImplemented}
   */
  record Decision(
      Digest openingHash,
      int position,
      long deadlineMs,
      boolean canRecordBallot,
      Choice earlierChoice,
      boolean isImplemented) {
    boolean canRecordChoice(Choice choice) {
      return canRecordBallot && (earlierChoice == Choice.BLANK || earlierChoice == choice);
    }
  }

  Optional<Decision> find(Digest proposalId);

  static DecidedProposals create(LedgerArchive archive, String nodeId, Ed25519PublicKey ballotKey) {
    return proposalId -> {
      OptionalLong ledgerIndex = OutcomeLookup.findUnexpiredDecisionIndex(archive, proposalId);
      if (ledgerIndex.isEmpty()) {
        return Optional.empty();
      }
      EntryDetails details = archive.readEntryDetails(ledgerIndex.getAsLong(), 1).getFirst();
      Entry entry = details.entry();
      var content = (Entry.Decision) entry.content();
      Proposal proposal = details.proposal().orElseThrow().proposal();
      Snapshot snapshot = archive.findEpoch(entry.epoch()).orElseThrow().snapshot();
      int nodeIndex = snapshot.indexOf(nodeId);
      var lineage = new NodeLineage(archive::findEpoch, nodeId, ballotKey, entry.epoch());
      boolean canRecordBallot =
          nodeIndex >= 0
              && lineage.hasMember(snapshot.getNode(nodeIndex).memberId())
              && archive.readRecordedChoices(entry.index()).get(nodeIndex) == Choice.BLANK;
      return Optional.of(
          new Decision(
              content.openingHash(),
              content.position(),
              proposal.deadlineMs(),
              canRecordBallot,
              canRecordBallot ? readEarlierChoice(archive, lineage, entry) : Choice.BLANK,
              RuleSet.isImplemented(proposal)));
    };
  }

  /**
   * A boundary empties the tallies, but the last ballot of an earlier epoch still binds the node.
   * One before it can differ, after a lost journal.
   */
  private static Choice readEarlierChoice(LedgerArchive archive, NodeLineage lineage, Entry entry) {
    var decision = (Entry.Decision) entry.content();
    BlockHeader opening =
        archive
            .createLegacyReceipt(
                entry.index(), archive.findLatestHead().orElseThrow(), entry.epoch())
            .openingHeader();
    Map<Long, Integer> indexesByEpoch = lineage.findIndexes(opening.epoch());
    for (long epoch = entry.epoch() - 1; epoch >= opening.epoch(); epoch--) {
      int nodeIndex = indexesByEpoch.getOrDefault(epoch, -1);
      for (BallotProof ballot :
          archive.readBallots(opening, epoch, decision.position(), Long.MAX_VALUE)) {
        if (nodeIndex >= 0
            && ballot.attestation().hasSigner(nodeIndex)
            && ballot.getChoice(decision.position()) != Choice.BLANK) {
          return ballot.getChoice(decision.position());
        }
      }
    }
    return Choice.BLANK;
  }
}
