package coop.cirrane.faults.recorder;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.faults.history.Event;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Compares each ballot of a chain with its voter's first one on the same proposal. A history keeps
 * only the differences, since a chain has too many ballots. It skips rules versions 1 to 3, and the
 * proposals that they opened.
 */
final class ChoiceComparator {
  /** Beyond it, only the first change of each node in each epoch is kept. */
  private static final int MAX_CHANGE_COUNT = 100_000;

  /** The first choice of each voter number, and the voters that a block recorded in time. */
  private record Column(
      Digest proposalId, long deadlineMs, Map<Integer, Choice> choices, BitSet timelyVoters) {}

  private final Map<Long, Column> columnsByNumber = new HashMap<>();
  private final Map<Integer, String> nodeIdsByVoter = new HashMap<>();
  private final List<Event> changes = new ArrayList<>();
  private final Map<String, Long> lastChangeEpochsByNode = new HashMap<>();
  private long comparedCount;

  /** Takes the chain's next block. {@code snapshot} is that of the block's epoch. */
  void addBlock(Snapshot snapshot, Block block) {
    HeaderExtension extension = block.header().extension().orElse(null);
    if (extension == null) {
      return;
    }
    long nextNumber = extension.firstProposalNumber();
    for (BodyPart part : block.getParts()) {
      if (part instanceof BodyPart.Proposals(List<SignedProposal> proposals)) {
        for (SignedProposal signed : proposals) {
          columnsByNumber.put(
              nextNumber++,
              new Column(
                  signed.id(), signed.proposal().deadlineMs(), new HashMap<>(), new BitSet()));
        }
      } else if (part instanceof BodyPart.Records(List<RangeRecord> records)) {
        records.forEach(record -> addRecord(snapshot, block.header().timestampMs(), record));
      }
    }
  }

  private void addRecord(Snapshot snapshot, long timeMs, RangeRecord record) {
    Map<Long, Choice> choices = record.choices().toMap();
    for (int nodeIndex : record.attestation().listNodeIndexes(snapshot)) {
      int voterNumber = snapshot.getVoterNumber(nodeIndex);
      String nodeId = snapshot.getNode(nodeIndex).nodeId();
      nodeIdsByVoter.put(voterNumber, nodeId);
      choices.forEach(
          (number, choice) -> {
            Column column = columnsByNumber.get(number);
            if (column == null) {
              return;
            }
            if (timeMs <= column.deadlineMs) {
              column.timelyVoters.set(voterNumber);
            }
            Choice first = column.choices.putIfAbsent(voterNumber, choice);
            if (first != null) {
              comparedCount++;
              if (first != choice
                  && (changes.size() < MAX_CHANGE_COUNT
                      || lastChangeEpochsByNode.getOrDefault(nodeId, -1L) < snapshot.epoch())) {
                lastChangeEpochsByNode.put(nodeId, snapshot.epoch());
                changes.add(
                    new Event.ChangedChoice(
                        nodeId, column.proposalId, snapshot.epoch(), first, choice));
              }
            }
          });
    }
  }

  Optional<Event.RecordedVoters> findTimelyVoters(long proposalNumber) {
    return Optional.ofNullable(columnsByNumber.get(proposalNumber))
        .map(
            column ->
                new Event.RecordedVoters(
                    column.proposalId,
                    column.timelyVoters.stream().mapToObj(nodeIdsByVoter::get).toList()));
  }

  List<Event> listEvents() {
    List<Event> events = new ArrayList<>(changes);
    events.add(new Event.ComparedBallots(comparedCount));
    return events;
  }
}
