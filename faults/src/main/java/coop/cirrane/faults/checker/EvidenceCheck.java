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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the ledger proves each offense once, and accuses no other node. */
final class EvidenceCheck {
  private record Charge(String nodeId, long epoch, OffenseKind kind) {}

  private EvidenceCheck() {}

  static void checkOffenses(History history, FinalLedger ledger, Violations violations) {
    Set<Charge> committed = new LinkedHashSet<>();
    history
        .listEvents(Event.DoubleSign.class)
        .forEach(sign -> committed.add(new Charge(sign.nodeId(), sign.epoch(), sign.kind())));
    Set<String> faultyIds = history.computeFaultyIds();
    Set<Charge> recorded = new HashSet<>();
    for (Event.FinalEntry item : ledger.items) {
      if (item.entry().content() instanceof Entry.Offense offense) {
        violations.check(
            faultyIds.contains(offense.nodeId()),
            Promise.NO_FALSE_ACCUSATION,
            "entry %s accuses an honest node: %s",
            item.entry().index(),
            offense);
        violations.check(
            recorded.add(new Charge(offense.nodeId(), offense.offenseEpoch(), offense.kind())),
            Promise.OFFENSES_PROVEN,
            "entry %s repeats %s",
            item.entry().index(),
            offense);
        violations.check(
            isProven(offense, item.evidence(), ledger),
            Promise.OFFENSES_PROVEN,
            "entry %s has no valid evidence for %s",
            item.entry().index(),
            offense);
        committed.removeIf(
            charge ->
                charge.nodeId.equals(offense.nodeId())
                    && Event.DoubleSign.isProvenBy(charge.epoch, charge.kind, offense));
      } else if (item.entry().content() instanceof Entry.Conflict conflict) {
        violations.check(
            faultyIds.contains(conflict.nodeId())
                || history.listEvents(Event.LostJournal.class).stream()
                    .anyMatch(loss -> loss.nodeId().equals(conflict.nodeId())),
            Promise.CHOSEN_ONCE,
            "entry %s names an honest node that kept its journal: %s",
            item.entry().index(),
            conflict);
      }
    }
    committed.forEach(
        charge -> violations.check(false, Promise.OFFENSES_PROVEN, "the ledger lacks %s", charge));
  }

  private static boolean isProven(
      Entry.Offense offense, @Nullable Evidence evidence, FinalLedger ledger) {
    Epoch epoch = ledger.findEpoch(offense.offenseEpoch()).orElse(null);
    return epoch != null
        && evidence != null
        && evidence.computeHash().equals(offense.evidenceHash())
        && evidence.kind() == offense.kind()
        && verifyEvidence(evidence, epoch, ledger)
        && evidence
            .streamOffenders()
            .anyMatch(index -> index == epoch.snapshot().indexOf(offense.nodeId()));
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
