package coop.cirrane.faults.checker;

import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the ledger proves each offense once, and accuses no other node. */
final class EvidenceCheck {
  private record Charge(String nodeId, long epoch, OffenseKind kind) {}

  private record Contradiction(String nodeId, long epoch, long proposalNumber) {}

  private EvidenceCheck() {}

  static void checkOffenses(
      History history, FinalLedger ledger, LostJournals lostJournals, Violations violations) {
    Set<Charge> committed = new LinkedHashSet<>();
    history
        .listEvents(Event.DoubleSign.class)
        .forEach(sign -> committed.add(new Charge(sign.nodeId(), sign.epoch(), sign.kind())));
    Set<String> faultyIds = history.computeFaultyIds();
    Set<Contradiction> contradicted = new HashSet<>();
    history
        .listEvents(Event.ChangedChoice.class)
        .forEach(
            change ->
                contradicted.add(
                    new Contradiction(change.nodeId(), change.epoch(), change.proposalNumber())));
    Set<Charge> recorded = new HashSet<>();
    for (Event.FinalEntry item : ledger.items) {
      if (item.entry().content() instanceof Entry.Offense offense) {
        var proven = new Charge(offense.nodeId(), offense.offenseEpoch(), offense.kind());
        violations.check(
            faultyIds.contains(offense.nodeId()),
            Promise.NO_FALSE_ACCUSATION,
            "entry %s accuses an honest node: %s",
            item.entry().index(),
            offense);
        violations.check(
            recorded.add(proven),
            Promise.OFFENSES_PROVEN,
            "entry %s repeats %s",
            item.entry().index(),
            offense);
        violations.check(
            isProven(proven, item, ledger)
                && (!(item.evidence() instanceof Evidence.OfContradiction contradiction)
                    || contradicted.contains(
                        new Contradiction(
                            proven.nodeId, proven.epoch, contradiction.proposalNumber()))),
            Promise.OFFENSES_PROVEN,
            "entry %s has no valid evidence for %s",
            item.entry().index(),
            offense);
        committed.remove(proven);
        // A record names no epoch, so boundaries can come between its sending and its entry.
        findProposalNumber(item.evidence())
            .map(ledger::getOpeningEpoch)
            .filter(epoch -> Event.DoubleSign.isProvenBy(epoch, offense.kind(), offense))
            .ifPresent(
                epoch -> committed.remove(new Charge(offense.nodeId(), epoch, offense.kind())));
      } else if (item.entry().content() instanceof Entry.Conflict conflict) {
        violations.check(
            isProven(
                new Charge(conflict.nodeId(), conflict.conflictEpoch(), conflict.kind()),
                item,
                ledger),
            Promise.OFFENSES_PROVEN,
            "entry %s has no valid evidence for %s",
            item.entry().index(),
            conflict);
        violations.check(
            faultyIds.contains(conflict.nodeId())
                || findProposalNumber(item.evidence())
                    .flatMap(ledger::findProposalId)
                    .filter(id -> lostJournals.isSecondChoiceExcused(conflict.nodeId(), id))
                    .isPresent(),
            Promise.CHOSEN_ONCE,
            "entry %s names an honest node that no lost journal excuses: %s",
            item.entry().index(),
            conflict);
      }
    }
    committed.forEach(
        charge -> violations.check(false, Promise.OFFENSES_PROVEN, "the ledger lacks %s", charge));
  }

  private static Optional<Long> findProposalNumber(@Nullable Evidence evidence) {
    return switch (evidence) {
      case Evidence.OfRecords pair -> Optional.of(pair.proposalNumber());
      case Evidence.OfContradiction contradiction -> Optional.of(contradiction.proposalNumber());
      case null, default -> Optional.empty();
    };
  }

  private static boolean isProven(Charge charge, Event.FinalEntry item, FinalLedger ledger) {
    Epoch epoch = ledger.findEpoch(charge.epoch).orElse(null);
    Evidence evidence = item.evidence();
    return epoch != null
        && evidence != null
        && item.entry().findEvidenceHash().equals(Optional.of(evidence.computeHash()))
        && evidence.kind() == charge.kind
        && verifyEvidence(evidence, epoch, ledger)
        && evidence
            .streamOffenders()
            .anyMatch(index -> index == epoch.snapshot().indexOf(charge.nodeId));
  }

  private static boolean verifyEvidence(Evidence evidence, Epoch epoch, FinalLedger ledger) {
    SignatureScheme scheme = NativeSignatureScheme.INSTANCE;
    return switch (evidence) {
      case Evidence.OfRecords pair -> RecordEvidence.verify(scheme, pair, ledger::findEpoch);
      case Evidence.OfContradiction contradiction ->
          RecordEvidence.isSignedBy(
              scheme,
              new EpochRecord(epoch.number(), contradiction.record()),
              epoch.snapshot().getVoterNumber(contradiction.offenderIndex()),
              ledger::findEpoch);
      default -> ChoiceConflict.verifyEvidence(scheme, evidence, ledger::findEpoch);
    };
  }
}
