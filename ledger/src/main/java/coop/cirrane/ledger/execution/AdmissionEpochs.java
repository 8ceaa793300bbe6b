package coop.cirrane.ledger.execution;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.ledger.governance.Subject;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.StateKeys;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * From rules version 3 on, the state holds the epoch whose decision last added each node and member
 * ID. Votes on one holder of an ID then cannot change a later one.
 */
record AdmissionEpochs(Overlay overlay, Epoch epoch) {
  /** Returns why a proposal that was opened in {@code openingEpoch} is superseded, if it is. */
  Optional<String> checkSubjects(List<KeyChange> changes, long openingEpoch) {
    // A node can be proposed before its member's admission.
    Function<KeyChange, Optional<Subject>> findKnownOwner =
        change ->
            Subject.findOwner(change)
                .filter(
                    owner ->
                        overlay
                            .getEpoch(openingEpoch)
                            .snapshot()
                            .findMember(owner.id())
                            .isPresent());
    for (Subject subject :
        Iterables.concat(
            listSubjects(changes, Subject::findSubject), listSubjects(changes, findKnownOwner))) {
      byte[] row = subject.isAdded() ? null : overlay.getState(createKey(subject));
      if (row != null && Longs.fromByteArray(row) >= openingEpoch) {
        return Optional.of(
            (subject.isMember() ? "member_id " : "node_id ")
                + subject.id()
                + " was added after the proposal was opened");
      }
    }
    return Optional.empty();
  }

  void recordAdmissions(List<KeyChange> appliedChanges) {
    for (Subject subject : listSubjects(appliedChanges, Subject::findSubject)) {
      if (subject.isAdded()) {
        byte[] key = createKey(subject);
        byte[] row = Longs.toByteArray(epoch.number());
        if (overlay.getState(key) == null) {
          overlay.insertRow(key, row);
        } else {
          overlay.updateRow(key, row);
        }
      }
    }
  }

  private List<Subject> listSubjects(
      List<KeyChange> changes, Function<KeyChange, Optional<Subject>> findSubject) {
    return epoch.rulesVersion() < RulesVersion.THIRD
        ? List.of()
        : changes.stream().map(findSubject).flatMap(Optional::stream).toList();
  }

  private static byte[] createKey(Subject subject) {
    return subject.isMember()
        ? StateKeys.forMemberAdmission(subject.id())
        : StateKeys.forNodeAdmission(subject.id());
  }
}
