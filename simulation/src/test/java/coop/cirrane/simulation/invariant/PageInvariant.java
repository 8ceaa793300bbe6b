package coop.cirrane.simulation.invariant;

import static coop.cirrane.simulation.invariant.TallyInvariant.check;
import static java.util.Objects.requireNonNull;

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
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.state.BatchContents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
    final Digest openingHash;
    final Map<Integer, Choice> countedChoices = new HashMap<>();
    final Map<Integer, Choice> signedChoices = new HashMap<>();
    boolean isWithdrawn;

    /** False if it was decided before the upgrade. */
    boolean takesBallots = true;

    Column(SignedProposal signed, Digest openingHash) {
      this.signed = signed;
      this.openingHash = openingHash;
    }

    Choice[] listChoices(Snapshot snapshot) {
      Choice[] choices = new Choice[snapshot.nodeCount()];
      Arrays.setAll(
          choices,
          index -> countedChoices.getOrDefault(snapshot.getVoterNumber(index), Choice.BLANK));
      return choices;
    }

    long getDeadlineMs() {
      return signed.proposal().deadlineMs();
    }
  }

  private record SignedRecord(String nodeId, int voterNumber, RangeRecord record) {}

  private final TallyInvariant tally;
  private final LongFunction<Epoch> getEpoch;
  private final List<Column> columns = new ArrayList<>();
  private final Map<Digest, Integer> numbersById = new HashMap<>();
  private final BallotRateInvariant rates = new BallotRateInvariant();
  private final ChoiceInvariant choices;

  /** The numbers whose outcome may be due, because of a new ballot or a boundary. */
  private final BitSet changedNumbers = new BitSet();

  /** The highest differing number of each offense entry. A repeat of it needs no further entry. */
  private final SetMultimap<String, Long> enteredNumbersByNode = HashMultimap.create();

  private final Set<Digest> finalHashes = new HashSet<>();

  /** The records whose anchor is not final, and may never be. */
  private final ListMultimap<Digest, SignedRecord> recordsByAnchor = ArrayListMultimap.create();

  private final SetMultimap<String, Integer> voterNumbersByNode = HashMultimap.create();

  /** The times of the boundaries, by the epoch that each starts. */
  private final NavigableMap<Long, Long> startTimesMs = new TreeMap<>();

  PageInvariant(TallyInvariant tally, ChoiceInvariant choices, LongFunction<Epoch> getEpoch) {
    this.choices = choices;
    this.tally = tally;
    this.getEpoch = getEpoch;
  }

  Choice getRecordedChoice(int voterNumber, Digest proposalId) {
    Integer number = numbersById.get(proposalId);
    return number == null
        ? Choice.BLANK
        : columns.get(number).countedChoices.getOrDefault(voterNumber, Choice.BLANK);
  }

  SignedProposal getProposal(long number) {
    return columns.get((int) number).signed;
  }

  boolean takesBallots(Digest proposalId) {
    return numbersById.containsKey(proposalId)
        && columns.get(numbersById.get(proposalId)).takesBallots;
  }

  long getNumber(Digest proposalId) {
    return requireNonNull(numbersById.get(proposalId), "no page holds the proposal");
  }

  /** Returns whether a final page holds the proposal of {@code accepted}, and lacks the ballot. */
  boolean isMissing(ChoiceInvariant.AcceptedChoice accepted) {
    Column column =
        accepted.number() < columns.size() ? columns.get((int) accepted.number()) : null;
    return column != null
        && column.takesBallots
        && column.openingHash.equals(accepted.openingHash())
        && !column.countedChoices.containsKey(accepted.voterNumber());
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
                      column.countedChoices.getOrDefault(signed.voterNumber, choice),
                      choices
                          .findCarriedChoice(signed.nodeId, column.openingHash, column.signed.id())
                          .orElse(choice))) {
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
    choices.onJournalLost(nodeId);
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
      BatchContents batch = outcome.state().findPage(columns.size()).orElseThrow().batch();
      for (SignedProposal signed : batch.proposals()) {
        addColumn(signed, batch.openingHash());
        columns.getLast().takesBallots = tally.findDecision(signed.id()).isEmpty();
      }
    }
    rates.startBlock(timestampMs);
    addEnteredNumbers(outcome);
    long ballotCount = 0;
    for (BodyPart part : block.getParts()) {
      for (Encodable input : part.inputs()) {
        switch (input) {
          case SignedProposal signed -> {
            tally.openProposal(epoch, signed);
            addColumn(signed, block.hash());
          }
          case RangeRecord record -> ballotCount += countRecord(outcome, record);
          case NumberedWithdrawal withdrawal -> {
            Column column = columns.get((int) withdrawal.proposalNumber());
            check(
                withdrawal.withdrawal().proposalId().equals(column.signed.id())
                    && tally.verifyWithdrawal(epoch, withdrawal.withdrawal()),
                "not signed for its proposal",
                withdrawal);
            column.isWithdrawn |= timestampMs <= column.getDeadlineMs();
          }
          default -> {}
        }
      }
    }
    check(
        ballotCount == outcome.ballotCount(),
        "its new ballots number " + ballotCount + ", not " + outcome.ballotCount(),
        block);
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
    } else if (!outcome.state().hasQueuedWork()) {
      changedNumbers.stream()
          .forEach(number -> checkUndecided(epoch, columns.get(number), timestampMs));
      changedNumbers.clear();
    }
  }

  private void addEnteredNumbers(BlockOutcome outcome) {
    for (Evidence evidence : outcome.evidence()) {
      long number =
          switch (evidence) {
            case Evidence.OfContradiction contradiction -> contradiction.proposalNumber();
            case Evidence.OfRecords pair ->
                pair.first()
                    .record()
                    .choices()
                    .findLastConflict(pair.second().record().choices())
                    .orElseThrow();
            default -> -1;
          };
      for (Entry entry : outcome.entries()) {
        if (entry.content() instanceof Entry.Offense offense
            && offense.evidenceHash().equals(evidence.computeHash())) {
          enteredNumbersByNode.put(offense.nodeId(), number);
        }
      }
    }
  }

  private void checkUndecided(Epoch epoch, Column column, long timestampMs) {
    if (tally.findDecision(column.signed.id()).isEmpty() && timestampMs <= column.getDeadlineMs()) {
      Choice[] counted = column.listChoices(epoch.snapshot());
      check(
          !TallyInvariant.isApproved(epoch, column.signed.proposal(), counted)
              && !TallyInvariant.isRejected(epoch, column.signed.proposal(), counted),
          "has enough ballots but no outcome",
          column.signed);
    }
  }

  private void addColumn(SignedProposal signed, Digest openingHash) {
    numbersById.put(signed.id(), columns.size());
    columns.add(new Column(signed, openingHash));
  }

  /** Returns the number of ballots that the record adds. */
  private int countRecord(BlockOutcome outcome, RangeRecord record) {
    Epoch epoch = outcome.epoch();
    check(finalHashes.contains(record.anchor().hash()), "its anchor is no ancestor", record);
    check(tally.verifyRecord(epoch, record), "not signed under this epoch's snapshot", record);
    Snapshot snapshot = epoch.snapshot();
    int ballotCount = 0;
    boolean isLate = true;
    Map<String, Long> lastConflictsByNode = new TreeMap<>();
    for (Map.Entry<Long, Choice> ballot : record.choices().toMap().entrySet()) {
      Column column = columns.get(ballot.getKey().intValue());
      if (!column.takesBallots || column.getDeadlineMs() < outcome.block().header().timestampMs()) {
        continue;
      }
      for (int nodeIndex : record.attestation().listNodeIndexes(snapshot)) {
        String nodeId = snapshot.getNode(nodeIndex).nodeId();
        Choice earlier =
            column.countedChoices.putIfAbsent(
                snapshot.getVoterNumber(nodeIndex), ballot.getValue());
        if (earlier == null) {
          tally.addBallot(nodeId, column.signed.id(), ballot.getValue());
          changedNumbers.set(ballot.getKey().intValue());
          ballotCount++;
          isLate &= tally.findDecision(column.signed.id()).isPresent();
        } else if (earlier != ballot.getValue()) {
          lastConflictsByNode.merge(nodeId, ballot.getKey(), Math::max);
        }
      }
    }
    lastConflictsByNode.forEach(
        (nodeId, number) -> {
          if (!enteredNumbersByNode.containsEntry(nodeId, number)) {
            tally.conflicts.add(
                new OffenseObserver.Offense(
                    nodeId, epoch.number(), OffenseKind.CONFLICTING_BALLOTS));
          }
        });
    Violation.check(
        ballotCount > 0 || !outcome.evidence().isEmpty(),
        lastConflictsByNode.isEmpty()
            ? Violation.Kind.WRONG_OUTCOME
            : Violation.Kind.UNPROVED_CONFLICT,
        "%s adds neither a ballot nor an entry",
        record);
    if (ballotCount > 0 && record.attestation() instanceof VoterAttestation.Single single) {
      rates.addRecord(single.voterNumber(), record.choices(), isLate);
    }
    return ballotCount;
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
    Choice[] counted = column.listChoices(epoch.snapshot());
    TallyInvariant.checkColumn(epoch, column.signed, counted, decision);
    boolean isApproved = TallyInvariant.isApproved(epoch, column.signed.proposal(), counted);
    boolean isRejected = TallyInvariant.isRejected(epoch, column.signed.proposal(), counted);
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
    rates.closeEpoch();
    changedNumbers.set(0, columns.size());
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
