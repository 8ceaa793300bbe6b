package coop.cirrane.ledger.offense;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.ledger.ChainHistory;
import coop.cirrane.ledger.ChainHistory.LateRow;
import coop.cirrane.ledger.UnrecordedChoices;
import coop.cirrane.ledger.UnrecordedChoices.Comparison;
import coop.cirrane.ledger.UnrecordedChoices.OfLateRecord;
import coop.cirrane.ledger.UnrecordedChoices.Status;
import coop.cirrane.ledger.offense.BlockSearch.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/** Compares one unrecorded signature with its signer's choices of another form or epoch. */
final class UnrecordedSearch {
  private final ChoiceConflictFinder finder;
  private final ChainHistory history;
  private final BlockSearch search;
  private final BlockHeader head;
  private final UnrecordedChoices.Rivals rivals;

  UnrecordedSearch(
      ChoiceConflictFinder finder,
      ChainHistory history,
      BlockHeader head,
      UnrecordedChoices.Rivals rivals) {
    this.rivals = rivals;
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
    Candidate own = createCandidate(epoch, proof);
    if (header.epoch() < Math.max(epoch, head.epoch())) {
      compareWithOtherEpochs(header, nodeId, own, choices);
    }
    boolean isComplete = true;
    for (int position : SparseChoices.of(choices).listPositions().stream().toArray()) {
      Digest proposalId = opening.getProposalId().apply(position);
      List<OfLateRecord> records = new ArrayList<>(rivals.records());
      for (LateRow row : search.listFirstRows(proposalId, nodeId, header.epoch())) {
        search
            .readRecords(row, proposalId)
            .forEach(record -> records.add(new OfLateRecord(row.epoch(), record)));
      }
      for (Candidate other :
          listDifferingRecords(records, header, proposalId, choices.get(position))) {
        Optional<Entry> entry = findProvableDecision(proposalId, Math.max(epoch, other.epoch()));
        isComplete &= entry.isPresent();
        entry.ifPresent(
            found -> search.reportUnordered(header, position, nodeId, own, other, found));
      }
    }
    visitRivalLeaves(
        header,
        choices,
        (other, position) -> {
          if (other.epoch() != epoch) {
            search.reportUnordered(header, position, nodeId, own, other, null);
          }
        });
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
    boolean isComplete = rivals.sets().stream().allMatch(rival -> rival.epoch() <= head.epoch());
    for (LateBallots.Item item : record.items()) {
      Optional<Entry> entry = findProvableDecision(item.proposalId(), epoch);
      isComplete &=
          entry.isPresent()
              && !finder.acceptsBallots.test(BlockSearch.getDecision(entry.get()).openingHash());
      entry.ifPresent(found -> search.checkRecord(epoch, record, found));
      entry.ifPresent(
          found ->
              compareWithRivals(new OfLateRecord(epoch, record), item.choice(), nodeId, found));
      isRecorded &= hasRecord(item.proposalId(), item.choice(), nodeId, epoch);
    }
    if (isRecorded) {
      return Status.RECORDED;
    }
    // Unlike a ballot, a record is not forwarded to nodes that hold the missing blocks.
    if (finder.isBackfilling) {
      return Status.AWAITS_BACKFILL;
    }
    return isComplete ? Status.COMPARED : Status.INCOMPLETE;
  }

  /** A record can also contradict itself. */
  private void compareWithRivals(OfLateRecord late, Choice choice, String nodeId, Entry entry) {
    Entry.Decision decision = BlockSearch.getDecision(entry);
    BatchChoices batch = search.findBatch(decision.openingHash()).orElse(null);
    if (batch == null || late.epoch() < batch.opening.epoch()) {
      return;
    }
    int position = decision.position();
    Candidate own = BlockSearch.createCandidate(late.epoch(), late.record());
    List<OfLateRecord> records = new ArrayList<>(rivals.records());
    records.add(late);
    List<Candidate> others =
        new ArrayList<>(
            listDifferingRecords(records, batch.opening, decision.proposalId(), choice));
    visitRivalLeaves(
        batch.opening,
        ChoiceVector.create(position + 1, index -> index == position ? choice : Choice.BLANK),
        (other, _) -> others.add(other));
    others.forEach(
        other -> search.reportUnordered(batch.opening, position, nodeId, own, other, entry));
  }

  private static List<Candidate> listDifferingRecords(
      List<OfLateRecord> records, BlockHeader opening, Digest proposalId, Choice choice) {
    return records.stream()
        .filter(late -> late.epoch() >= opening.epoch())
        .filter(
            late ->
                late.record().listChoices(proposalId).stream().anyMatch(other -> other != choice))
        .map(late -> BlockSearch.createCandidate(late.epoch(), late.record()))
        .toList();
  }

  /**
   * Passes on each rival leaf that contradicts {@code choices}, with the position of a conflict.
   */
  private void visitRivalLeaves(
      BlockHeader opening, ChoiceVector choices, ObjIntConsumer<Candidate> visitor) {
    Digest openingHash = opening.computeHash();
    for (UnrecordedChoices.SetOfEpoch rival : rivals.sets()) {
      int leafIndex = rival.set().findLeafIndex(openingHash);
      SparseChoices other = leafIndex < 0 ? null : rival.set().getChoices(leafIndex);
      if (other == null
          || rival.epoch() < opening.epoch()
          || other.getEndPosition() > opening.batchSize()) {
        continue;
      }
      int position = choices.findConflict(other.toVector(opening.batchSize()));
      if (position >= 0) {
        BallotProof proof = SignedClaim.OfLeaf.fromSet(rival.set(), leafIndex).proof();
        visitor.accept(createCandidate(rival.epoch(), proof), position);
      }
    }
  }

  private static Candidate createCandidate(long epoch, BallotProof proof) {
    return new Candidate(epoch, () -> Optional.of(new LateBallot(epoch, proof, null)));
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
