package coop.cirrane.simulation.invariant;

import static coop.cirrane.simulation.invariant.TallyInvariant.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.engine.BlockOutcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Recounts the records of rules version 4 without the ledger's code. It also checks that an honest
 * voter signs one choice per proposal while its journal lasts, and never contradicts its tally.
 */
final class PageInvariant {
  /** A final proposal, with the counted and the signed choices by voter number. */
  private static final class Column {
    final SignedProposal signed;
    final Map<Integer, Choice> countedChoices = new HashMap<>();
    final Map<Integer, Choice> signedChoices = new HashMap<>();
    boolean isWithdrawn;

    Column(SignedProposal signed) {
      this.signed = signed;
    }

    long getDeadlineMs() {
      return signed.proposal().deadlineMs();
    }
  }

  private record SignedRecord(String nodeId, int voterNumber, RangeRecord record) {}

  private final TallyInvariant tally;
  private final LongFunction<Epoch> getEpoch;
  private final List<Column> columns = new ArrayList<>();
  private final Map<Digest, Column> columnsById = new HashMap<>();
  private final Set<Digest> finalHashes = new HashSet<>();

  /** The records whose anchor is not final, and may never be. */
  private final ListMultimap<Digest, SignedRecord> recordsByAnchor = ArrayListMultimap.create();

  private final SetMultimap<String, Integer> voterNumbersByNode = HashMultimap.create();

  /** The times of the boundaries, by the epoch that each starts. */
  private final NavigableMap<Long, Long> startTimesMs = new TreeMap<>();

  PageInvariant(TallyInvariant tally, LongFunction<Epoch> getEpoch) {
    this.tally = tally;
    this.getEpoch = getEpoch;
  }

  Choice getRecordedChoice(int voterNumber, Digest proposalId) {
    Column column = columnsById.get(proposalId);
    return column == null
        ? Choice.BLANK
        : column.countedChoices.getOrDefault(voterNumber, Choice.BLANK);
  }

  void addSignedRecord(String nodeId, RangeRecord record) {
    int voterNumber = ((VoterAttestation.Single) record.attestation()).voterNumber();
    voterNumbersByNode.put(nodeId, voterNumber);
    SignedRecord signed = new SignedRecord(nodeId, voterNumber, record);
    if (finalHashes.contains(record.anchor().hash())) {
      checkSignedRecord(signed);
    } else {
      recordsByAnchor.put(record.anchor().hash(), signed);
    }
  }

  private void checkSignedRecord(SignedRecord signed) {
    signed
        .record
        .choices()
        .toMap()
        .forEach(
            (number, choice) -> {
              Column column = columns.get(number.intValue());
              for (Choice earlier :
                  List.of(
                      column.signedChoices.computeIfAbsent(signed.voterNumber, _ -> choice),
                      column.countedChoices.getOrDefault(signed.voterNumber, choice))) {
                Violation.check(
                    earlier == choice,
                    Violation.Kind.CHANGED_CHOICE,
                    "%s signed %s and then %s on number %d",
                    signed.nodeId,
                    earlier,
                    choice,
                    number);
              }
            });
  }

  void onJournalLost(String nodeId) {
    recordsByAnchor.values().removeIf(signed -> signed.nodeId.equals(nodeId));
    columns.forEach(
        column -> column.signedChoices.keySet().removeAll(voterNumbersByNode.get(nodeId)));
  }

  void addBlock(BlockOutcome outcome) {
    Block block = outcome.block();
    Epoch epoch = outcome.epoch();
    long timestampMs = block.header().timestampMs();
    startTimesMs.putIfAbsent(epoch.number(), 0L);
    // The upgrade numbers the batches that it carries over.
    while (columns.size() < block.header().extension().orElseThrow().firstProposalNumber()) {
      outcome
          .state()
          .findPage(columns.size())
          .orElseThrow()
          .batch()
          .proposals()
          .forEach(this::addColumn);
    }
    for (BodyPart part : block.getParts()) {
      for (Encodable input : part.inputs()) {
        switch (input) {
          case SignedProposal signed -> {
            tally.openProposal(epoch, signed);
            addColumn(signed);
          }
          case RangeRecord record -> countRecord(epoch, record, timestampMs);
          case NumberedWithdrawal withdrawal -> {
            Column column = columns.get((int) withdrawal.proposalNumber());
            column.isWithdrawn |= timestampMs <= column.getDeadlineMs();
          }
          default -> {}
        }
      }
    }
    for (Entry entry : outcome.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        tally.addDecision(epoch, entry, decision);
        checkDecision(decision, timestampMs);
      }
    }
    finalHashes.add(block.hash());
    recordsByAnchor.removeAll(block.hash()).forEach(this::checkSignedRecord);
    if (block.header().closesEpoch()) {
      closeEpoch(epoch.snapshot(), outcome.state().epoch().snapshot(), timestampMs);
    }
  }

  private void addColumn(SignedProposal signed) {
    columns.add(new Column(signed));
    columnsById.put(signed.id(), columns.getLast());
  }

  private void countRecord(Epoch epoch, RangeRecord record, long timestampMs) {
    check(finalHashes.contains(record.anchor().hash()), "its anchor is no ancestor", record);
    check(tally.verifyRecord(epoch, record), "not signed under this epoch's snapshot", record);
    Snapshot snapshot = epoch.snapshot();
    Map<Long, Choice> choices = record.choices().toMap();
    for (int nodeIndex : record.attestation().listNodeIndexes(snapshot)) {
      choices.forEach(
          (number, choice) -> {
            Column column = columns.get(number.intValue());
            if (timestampMs <= column.getDeadlineMs()
                && column.countedChoices.putIfAbsent(snapshot.getVoterNumber(nodeIndex), choice)
                    == null) {
              tally.addBallot(snapshot.getNode(nodeIndex).nodeId(), column.signed.id(), choice);
            }
          });
    }
  }

  private void checkDecision(Entry.Decision decision, long timestampMs) {
    Column column = columns.get((int) decision.count().orElseThrow().proposalNumber());
    long epochNumber =
        startTimesMs.descendingMap().entrySet().stream()
            .filter(start -> start.getValue() <= column.getDeadlineMs())
            .findFirst()
            .orElseThrow()
            .getKey();
    Epoch epoch = getEpoch.apply(epochNumber);
    Choice[] choices = new Choice[epoch.snapshot().nodeCount()];
    Arrays.setAll(
        choices,
        index ->
            column.countedChoices.getOrDefault(
                epoch.snapshot().getVoterNumber(index), Choice.BLANK));
    TallyInvariant.checkColumn(epoch, column.signed, choices, decision);
    boolean isApproved = TallyInvariant.isApproved(epoch, column.signed.proposal(), choices);
    boolean isRejected = TallyInvariant.isRejected(epoch, column.signed.proposal(), choices);
    boolean isJustified =
        switch (decision.outcome()) {
          case PASSED, SUPERSEDED -> isApproved;
          case REJECTED -> isRejected;
          case WITHDRAWN -> !isApproved && !isRejected && column.isWithdrawn;
          case EXPIRED ->
              !isApproved
                  && !isRejected
                  && !column.isWithdrawn
                  && timestampMs > column.getDeadlineMs();
        };
    check(isJustified, "not justified by the chain", decision);
  }

  private void closeEpoch(Snapshot closed, Snapshot next, long timestampMs) {
    startTimesMs.put(next.epoch(), timestampMs);
    for (int nodeIndex = 0; nodeIndex < closed.nodeCount(); nodeIndex++) {
      int voterNumber = closed.getVoterNumber(nodeIndex);
      int nextIndex = next.indexOfVoter(voterNumber);
      NodeInfo node = closed.getNode(nodeIndex);
      if (nextIndex >= 0
          && !(node.ed25519Key().equals(next.getNode(nextIndex).ed25519Key())
              && node.blsKey().equals(next.getNode(nextIndex).blsKey()))) {
        onJournalLost(node.nodeId()); // The new keys can be on another machine.
        columns.stream()
            .filter(column -> column.getDeadlineMs() >= timestampMs)
            .forEach(column -> column.countedChoices.remove(voterNumber));
      }
    }
  }
}
