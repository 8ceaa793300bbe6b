package coop.cirrane.faults.recorder;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.ExpectedChoices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives each proposal's ballots from the blocks, without the product's ledger code. It skips
 * rules versions 1 to 3, and the proposals that they opened.
 */
final class BallotReplay {
  private static final int MAX_PROMPT_DELAY_MS = 2_000;

  /** The ballots on one proposal, indexed by voter number. */
  private static final class Column {
    final SignedProposal signed;
    final Snapshot openingSnapshot;
    final long openedMs;

    /** Includes the ballots that are void or after the deadline. */
    Choice[] firstChoices = new Choice[0];

    /** The ballots that blocks recorded by the deadline, and that no key change has voided. */
    Choice[] validChoices = new Choice[0];

    Column(SignedProposal signed, Snapshot openingSnapshot, long openedMs) {
      this.signed = signed;
      this.openingSnapshot = openingSnapshot;
      this.openedMs = openedMs;
    }

    void extendTo(int voterNumber) {
      int oldLength = firstChoices.length;
      if (voterNumber >= oldLength) {
        int length = Math.max(voterNumber + 1, openingSnapshot.nodeCount());
        firstChoices = Arrays.copyOf(firstChoices, length);
        validChoices = Arrays.copyOf(validChoices, length);
        Arrays.fill(firstChoices, oldLength, length, Choice.BLANK);
        Arrays.fill(validChoices, oldLength, length, Choice.BLANK);
      }
    }

    boolean hasValidBallot(int voterNumber) {
      return voterNumber < validChoices.length && validChoices[voterNumber] != Choice.BLANK;
    }

    long getDeadlineMs() {
      return signed.proposal().deadlineMs();
    }

    Event.RecordedBallots toEvent() {
      StringBuilder symbols = new StringBuilder();
      for (Choice choice : validChoices) {
        symbols.append(Event.RecordedBallots.toSymbol(choice));
      }
      return new Event.RecordedBallots(
          signed.id(), openingSnapshot.epoch(), openedMs, symbols.toString());
    }
  }

  private final Map<Long, Column> columnsByNumber = new LinkedHashMap<>();
  private final Map<Long, Set<String>> promptIdsBySecond = new TreeMap<>();
  private final List<Event> changes = new ArrayList<>();
  private long comparedCount;
  private @Nullable Snapshot lastSnapshot;
  private long lastTimeMs;

  /** Takes the chain's next block. {@code snapshot} is that of the block's epoch. */
  void addBlock(Snapshot snapshot, Block block) {
    if (lastSnapshot != null && lastSnapshot.epoch() != snapshot.epoch()) {
      voidBallotsOfChangedKeys(lastSnapshot, snapshot);
    }
    lastSnapshot = snapshot;
    lastTimeMs = block.header().timestampMs();
    HeaderExtension extension = block.header().extension().orElse(null);
    if (extension == null) {
      return;
    }
    long nextNumber = extension.firstProposalNumber();
    for (BodyPart part : block.getParts()) {
      if (part instanceof BodyPart.Proposals(List<SignedProposal> proposals)) {
        for (SignedProposal signed : proposals) {
          columnsByNumber.put(nextNumber++, new Column(signed, snapshot, lastTimeMs));
        }
      } else if (part instanceof BodyPart.Records(List<RangeRecord> records)) {
        records.forEach(record -> addRecord(snapshot, record));
      }
    }
  }

  /** Requires that {@link #lastTimeMs} is the time of the boundary block. */
  private void voidBallotsOfChangedKeys(Snapshot closed, Snapshot next) {
    for (int index = 0; index < closed.nodeCount(); index++) {
      int voterNumber = closed.getVoterNumber(index);
      int nextIndex = next.indexOfVoter(voterNumber);
      if (nextIndex >= 0 && !hasEqualSigningKeys(closed.getNode(index), next.getNode(nextIndex))) {
        for (Column column : columnsByNumber.values()) {
          if (column.getDeadlineMs() >= lastTimeMs && column.hasValidBallot(voterNumber)) {
            column.validChoices[voterNumber] = Choice.BLANK;
          }
        }
      }
    }
  }

  private static boolean hasEqualSigningKeys(NodeInfo node, NodeInfo other) {
    return node.ed25519Key().equals(other.ed25519Key()) && node.blsKey().equals(other.blsKey());
  }

  private void addRecord(Snapshot snapshot, RangeRecord record) {
    Map<Long, Choice> choices = record.choices().toMap();
    for (int nodeIndex : record.attestation().listNodeIndexes(snapshot)) {
      choices.forEach((number, choice) -> addBallot(snapshot, nodeIndex, number, choice));
    }
  }

  private void addBallot(Snapshot snapshot, int nodeIndex, long number, Choice choice) {
    Column column = columnsByNumber.get(number);
    if (column == null) {
      return;
    }
    int voterNumber = snapshot.getVoterNumber(nodeIndex);
    String nodeId = snapshot.getNode(nodeIndex).nodeId();
    column.extendTo(voterNumber);
    if (lastTimeMs <= column.getDeadlineMs() && !column.hasValidBallot(voterNumber)) {
      column.validChoices[voterNumber] = choice;
    }
    if (lastTimeMs - column.openedMs <= MAX_PROMPT_DELAY_MS) {
      promptIdsBySecond.computeIfAbsent(column.openedMs / 1_000, _ -> new TreeSet<>()).add(nodeId);
    }
    Choice first = column.firstChoices[voterNumber];
    if (first == Choice.BLANK) {
      column.firstChoices[voterNumber] = choice;
      return;
    }
    comparedCount++;
    if (first != choice) {
      changes.add(
          new Event.ChangedChoice(
              nodeId, column.signed.id(), number, snapshot.epoch(), first, choice));
    }
  }

  /** Counts the ballots that the policies of {@code nodeIds} owe on long-lived proposals. */
  long countMissingBallots(List<String> nodeIds, ExpectedChoices expectedChoices) {
    long missingCount = 0;
    for (Column column : columnsByNumber.values()) {
      if (!ExpectedChoices.isLongLived(column.signed.proposal(), lastTimeMs)
          || ExpectedChoices.isManual(column.signed.proposal())) {
        continue;
      }
      Snapshot snapshot = column.openingSnapshot;
      for (String nodeId : nodeIds) {
        int index = snapshot.indexOf(nodeId);
        if (index >= 0
            && !column.hasValidBallot(snapshot.getVoterNumber(index))
            && expectedChoices.isChoiceAvailable(
                snapshot.getNode(index), column.signed.id(), column.signed.proposal())) {
          missingCount++;
        }
      }
    }
    return missingCount;
  }

  List<Event> listEvents() {
    List<Event> events = new ArrayList<>(changes);
    columnsByNumber.values().forEach(column -> events.add(column.toEvent()));
    promptIdsBySecond.forEach(
        (second, nodeIds) -> events.add(new Event.PromptVoters(second, List.copyOf(nodeIds))));
    events.add(new Event.ComparedBallots(comparedCount));
    return events;
  }
}
