package coop.cirrane.ledger.offense;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.ledger.ChainHistory;
import coop.cirrane.ledger.ChainHistory.LateRow;
import coop.cirrane.ledger.UnrecordedChoices;
import coop.cirrane.ledger.UnrecordedChoices.Comparison;
import coop.cirrane.ledger.UnrecordedChoices.Status;
import coop.cirrane.ledger.offense.BlockSearch.Candidate;
import java.util.List;
import java.util.Optional;

/**
 * Compares one unrecorded signature with its signer's recorded choices of another form or epoch.
 */
final class UnrecordedSearch {
  private final ChoiceConflictFinder finder;
  private final ChainHistory history;
  private final BlockSearch search;
  private final BlockHeader head;

  UnrecordedSearch(ChoiceConflictFinder finder, ChainHistory history, BlockHeader head) {
    this.finder = finder;
    this.history = history;
    this.head = head;
    search = new BlockSearch(finder, history);
  }

  Comparison compareWithChain(UnrecordedChoices choices) {
    Status status =
        switch (choices) {
          case UnrecordedChoices.OfBallots ballots -> compareBallots(ballots);
          case UnrecordedChoices.OfLateRecord late -> compareRecord(late.epoch(), late.record());
        };
    return new Comparison(search.listEvidence(), status);
  }

  private Status compareBallots(UnrecordedChoices.OfBallots ballots) {
    long epoch = ballots.epoch();
    BallotProof proof = ballots.claim().toBallotProof();
    ChoiceVector choices = ballots.claim().sheet().choices();
    ChainHistory.Opening opening =
        history.findOpening(ballots.claim().sheet().openingHash()).orElse(null);
    if (opening == null
        || epoch < opening.header().epoch()
        || !proof.fitsBatchSize(opening.header().batchSize())) {
      return Status.COMPARED;
    }
    BlockHeader header = opening.header();
    String nodeId = search.getNodeId(epoch, ballots.signerIndex());
    Candidate own = new Candidate(epoch, () -> Optional.of(new LateBallot(epoch, proof, null)));
    if (header.epoch() < Math.max(epoch, head.epoch())) {
      compareWithOtherEpochs(header, nodeId, own, choices);
    }
    boolean isComplete = true;
    for (int position : SparseChoices.of(choices).listPositions().stream().toArray()) {
      Digest proposalId = opening.getProposalId().apply(position);
      for (LateRow row : search.listFirstRows(proposalId, nodeId, header.epoch())) {
        for (LateBallots record : search.readRecords(row, proposalId)) {
          if (!record.listChoices(proposalId).equals(List.of(choices.get(position)))) {
            Optional<Entry> entry = findProvableDecision(proposalId, epoch);
            isComplete &= entry.isPresent();
            Candidate other = BlockSearch.createCandidate(row.epoch(), record);
            entry.ifPresent(
                found -> search.reportUnordered(header, position, nodeId, own, other, found));
          }
        }
      }
    }
    return isComplete ? Status.COMPARED : Status.INCOMPLETE;
  }

  private void compareWithOtherEpochs(
      BlockHeader opening, String nodeId, Candidate own, ChoiceVector choices) {
    BatchChoices batch = search.findBatch(opening.computeHash()).orElse(null);
    if (batch == null) {
      return;
    }
    batch
        .getChoicesByEpoch(nodeId)
        .forEach(
            (epoch, recorded) -> {
              int position = epoch == own.epoch() ? -1 : choices.findConflict(recorded);
              if (position >= 0) {
                Candidate other = search.createCandidate(batch, position, nodeId, epoch, null);
                search.reportUnordered(opening, position, nodeId, own, other, null);
              }
            });
  }

  private Status compareRecord(long epoch, LateBallots record) {
    String nodeId = search.getNodeId(epoch, record.signerIndex());
    boolean isRecorded = true;
    boolean isComplete = true;
    for (LateBallots.Item item : record.items()) {
      Optional<Entry> entry = findProvableDecision(item.proposalId(), epoch);
      isComplete &=
          entry.isPresent()
              && !finder.acceptsBallots.test(BlockSearch.getDecision(entry.get()).openingHash());
      entry.ifPresent(found -> search.checkRecord(epoch, record, found));
      if (record.listChoices(item.proposalId()).size() > 1) {
        entry.ifPresent(
            found -> reportSelfConflict(nodeId, BlockSearch.createCandidate(epoch, record), found));
      }
      isRecorded &= hasRecord(item.proposalId(), item.choice(), nodeId, epoch);
    }
    if (isRecorded) {
      return Status.RECORDED;
    }
    return isComplete ? Status.COMPARED : Status.INCOMPLETE;
  }

  private void reportSelfConflict(String nodeId, Candidate record, Entry entry) {
    Entry.Decision decision = BlockSearch.getDecision(entry);
    history
        .findOpening(decision.openingHash())
        .ifPresent(
            opening ->
                search.reportUnordered(
                    opening.header(), decision.position(), nodeId, record, record, entry));
  }

  private boolean hasRecord(Digest proposalId, Choice choice, String nodeId, long firstEpoch) {
    return search.listFirstRows(proposalId, nodeId, firstEpoch).stream()
        .flatMap(row -> search.readRecords(row, proposalId).stream())
        .anyMatch(record -> record.listChoices(proposalId).contains(choice));
  }

  private Optional<Entry> findProvableDecision(Digest proposalId, long minEpoch) {
    return history
        .findDecision(proposalId)
        .filter(entry -> entry.index() < head.ledgerSize() && minEpoch <= head.epoch());
  }
}
