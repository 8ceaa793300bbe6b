package coop.cirrane.faults.recorder;

import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.faults.history.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Compares each ballot of a chain with its node's first one on the same proposal, across epochs and
 * late records. A history keeps only the differences, since a chain has too many ballots.
 */
final class ChoiceComparator {
  private static final int MAX_CHANGE_COUNT = 100_000;

  private record Batch(
      long epoch, List<Digest> proposalIds, Map<String, ChoiceVector> choicesByNode) {}

  private record Position(Batch batch, int index) {}

  private final Map<Digest, Batch> batches = new HashMap<>();
  private final Map<Digest, Position> positions = new HashMap<>();
  private final List<Event> changes = new ArrayList<>();
  private long comparedCount;

  /** Takes the chain's next block. {@code snapshot} is that of the block's epoch. */
  void addBlock(Snapshot snapshot, Digest blockHash, BlockBody body) {
    for (BatchBallots ballots : body.ballots()) {
      Batch batch = batches.get(ballots.openingHash());
      if (batch == null) {
        continue;
      }
      for (BallotRecord record : ballots.records()) {
        record
            .attestation()
            .streamSigners()
            .forEach(nodeIndex -> addChoices(snapshot, nodeIndex, batch, record.choices()));
      }
    }
    for (BallotSet set : body.ballotSets()) {
      for (BallotLeaf leaf : set.leaves()) {
        Batch batch = batches.get(leaf.openingHash());
        if (batch != null && leaf.fitsBatchSize(batch.proposalIds.size())) {
          addChoices(
              snapshot,
              set.signerIndex(),
              batch,
              leaf.choices().toVector(batch.proposalIds.size()));
        }
      }
    }
    for (LateBallots record : body.lateBallots()) {
      for (LateBallots.Item item : record.items()) {
        Position position = positions.get(item.proposalId());
        if (position != null) {
          var choices = new ChoiceVector.Builder(position.batch.proposalIds.size());
          choices.set(position.index, item.choice());
          addChoices(snapshot, record.signerIndex(), position.batch, choices.build());
        }
      }
    }
    // Only rules version 1 copies proposals into a later batch, whose ballots are left out.
    if (body.carryOverCount() == 0 && !body.proposals().isEmpty()) {
      var batch =
          new Batch(
              snapshot.epoch(),
              body.proposals().stream().map(SignedProposal::id).toList(),
              new HashMap<>());
      batches.put(blockHash, batch);
      for (int index = 0; index < batch.proposalIds.size(); index++) {
        positions.put(batch.proposalIds.get(index), new Position(batch, index));
      }
    }
  }

  private void addChoices(Snapshot snapshot, int nodeIndex, Batch batch, ChoiceVector choices) {
    String nodeId = snapshot.getNode(nodeIndex).nodeId();
    ChoiceVector first = batch.choicesByNode.putIfAbsent(nodeId, choices);
    if (first == null) {
      return;
    }
    batch.choicesByNode.put(nodeId, first.fillBlanks(choices));
    for (int index = choices.findNextBallot(0);
        index >= 0;
        index = choices.findNextBallot(index + 1)) {
      if (first.get(index) != Choice.BLANK) {
        comparedCount++;
        if (first.get(index) != choices.get(index) && changes.size() < MAX_CHANGE_COUNT) {
          changes.add(
              new Event.ChangedChoice(
                  nodeId,
                  batch.proposalIds.get(index),
                  snapshot.epoch(),
                  first.get(index),
                  choices.get(index)));
        }
      }
    }
  }

  /** Returns empty unless a block before {@code epoch} opened the proposal. */
  Optional<Event.RecordedVoters> findCarriedVoters(Digest proposalId, long epoch) {
    return Optional.ofNullable(positions.get(proposalId))
        .filter(position -> position.batch.epoch < epoch)
        .map(
            position ->
                new Event.RecordedVoters(
                    proposalId,
                    position.batch.choicesByNode.entrySet().stream()
                        .filter(node -> node.getValue().get(position.index) != Choice.BLANK)
                        .map(Map.Entry::getKey)
                        .sorted()
                        .toList()));
  }

  List<Event> listEvents() {
    List<Event> events = new ArrayList<>(changes);
    events.add(new Event.ComparedBallots(comparedCount));
    return events;
  }
}
