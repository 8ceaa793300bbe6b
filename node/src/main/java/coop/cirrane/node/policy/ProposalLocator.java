package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.api.OutcomeLookup;
import java.util.Optional;
import java.util.OptionalLong;

/** Finds the proposals that manual votes name, and this node's recorded ballots on them. */
record ProposalLocator(String nodeId, ReplicaAccess replica) {
  /** A proposal whose page is in the finalized state. */
  record Location(
      long number, PackedBatch batch, int position, long deadlineMs, Choice recordedChoice) {
    long getHeight() {
      return batch.openingHeader().height();
    }
  }

  /**
   * A proposal's outcome.
   *
   * @param number absent if an earlier rules version decided it, which takes no late ballot
   * @param nodeIndex this node's in the snapshot that counted the ballots, or -1. A previous holder
   *     of its ID is another voter.
   * @param isKeyChanged whether this node's signing keys differ from those in that snapshot. The
   *     page then lacks the ballot that the tally and the receipt show.
   */
  record Outcome(long ledgerIndex, OptionalLong number, int nodeIndex, boolean isKeyChanged) {}

  /** Returns -1 while this node is not in the snapshot. Thread-safe. */
  int getVoterNumber() {
    Snapshot snapshot = replica.getEpoch().snapshot();
    int nodeIndex = snapshot.indexOf(nodeId);
    return nodeIndex < 0 ? -1 : snapshot.getVoterNumber(nodeIndex);
  }

  /** Rules versions 1 to 3 identify a voter by its node ID. Thread-safe. */
  boolean wasVoterAtOpening(PackedBatch batch) {
    Snapshot opening = getSnapshot(batch.openingHeader().epoch());
    return opening.rulesVersion() < RulesVersion.FOURTH
        ? opening.indexOf(nodeId) >= 0
        : opening.indexOfVoter(getVoterNumber()) >= 0;
  }

  /** Requires the replica thread. */
  Optional<Location> findOpenProposal(Digest proposalId) {
    return replica
        .findEngineState()
        .flatMap(state -> findLocation(state.findOpenNumber(proposalId)));
  }

  /** Requires the replica thread. It can read a cold tally. */
  Optional<Location> findLocation(OptionalLong number) {
    return number.isEmpty()
        ? Optional.empty()
        : replica.findPage(number.getAsLong()).map(page -> locate(page, number.getAsLong()));
  }

  private Location locate(PageView page, long number) {
    int position = (int) (number - page.layout().firstNumber());
    int nodeIndex = replica.getEpoch().snapshot().indexOf(nodeId);
    return new Location(
        number,
        page.batch(),
        position,
        page.layout().getDeadlineMs(position),
        nodeIndex < 0 ? Choice.BLANK : page.getRecordedChoice(nodeIndex, position));
  }

  /** Thread-safe. Throws {@link HistoryUnavailableException} if missing history may hold it. */
  Optional<Outcome> findOutcome(Digest proposalId) {
    LedgerArchive archive = replica.archive();
    OptionalLong ledgerIndex = OutcomeLookup.findUnexpiredDecisionIndex(archive, proposalId);
    if (ledgerIndex.isEmpty()) {
      return Optional.empty();
    }
    Entry entry = archive.readEntries(ledgerIndex.getAsLong(), 1).getFirst();
    Entry.Decision.Count count = ((Entry.Decision) entry.content()).count().orElse(null);
    if (count == null) {
      int nodeIndex = getSnapshot(entry.epoch()).indexOf(nodeId);
      return Optional.of(new Outcome(entry.index(), OptionalLong.empty(), nodeIndex, false));
    }
    Snapshot current = replica.getEpoch().snapshot();
    int currentIndex = current.indexOf(nodeId);
    Snapshot counted = getSnapshot(count.weightEpoch());
    int nodeIndex =
        currentIndex < 0 ? -1 : counted.indexOfVoter(current.getVoterNumber(currentIndex));
    boolean isKeyChanged =
        nodeIndex >= 0
            && !counted.getNode(nodeIndex).hasSigningKeysOf(current.getNode(currentIndex));
    return Optional.of(
        new Outcome(
            entry.index(), OptionalLong.of(count.proposalNumber()), nodeIndex, isKeyChanged));
  }

  private Snapshot getSnapshot(long epochNumber) {
    return replica.archive().findEpoch(epochNumber).orElseThrow().snapshot();
  }

  /** Reads this node's ballot from the history. Thread-safe. */
  Choice readArchivedChoice(Outcome outcome) {
    try {
      return outcome.nodeIndex < 0
          ? Choice.BLANK
          : replica.archive().readRecordedChoices(outcome.ledgerIndex).get(outcome.nodeIndex);
    } catch (HistoryUnavailableException _) {
      return Choice.BLANK; // This confirms no vote, and must not fail the votes on other proposals.
    }
  }
}
