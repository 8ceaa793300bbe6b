package coop.cirrane.ledger.state;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.governance.Subject;
import coop.cirrane.ledger.table.StateKeys;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * From rules version 3 on, the state holds the last two epochs whose decisions added each node and
 * member ID. Votes on one holder of an ID then cannot change a later one.
 */
public record AdmissionEpochs(Overlay overlay, Epoch epoch) {
  /** An epoch is -1 if the state knows no such admission. */
  private record Row(long lastEpoch, long previousEpoch) {}

  /**
   * Queues the snapshot edits of an approved proposal and records its admissions, or changes
   * nothing and returns why it is superseded. See {@link PendingChanges#applyChanges}.
   */
  public Optional<String> applyConditions(
      PendingChanges pendingChanges,
      List<KeyChange> changes,
      long openingEpoch,
      IntToLongFunction getKeyVersion) {
    Optional<String> refusal =
        checkSubjects(changes, openingEpoch)
            .or(
                () ->
                    pendingChanges.checkDominance(
                        changes, () -> overlay.getEpoch(openingEpoch).snapshot()))
            .or(() -> pendingChanges.applyChanges(changes, getKeyVersion));
    if (refusal.isEmpty()) {
      recordAdmissions(changes);
    }
    return refusal;
  }

  /** Returns why a proposal that was opened in {@code openingEpoch} is superseded, if it is. */
  private Optional<String> checkSubjects(List<KeyChange> changes, long openingEpoch) {
    return streamChanges(changes)
        .flatMap(change -> findReplacedSubject(change, openingEpoch).stream())
        .findFirst()
        .map(
            subject ->
                (subject.isMember() ? "member_id " : "node_id ")
                    + subject.id()
                    + " was added after the proposal was opened");
  }

  /** Returns the IDs of the members that {@code edits}, which passed in this epoch, admit. */
  public Set<String> listAddedMembers(List<SnapshotChange> edits) {
    Set<String> memberIds = new TreeSet<>();
    for (SnapshotChange edit : edits) {
      if (edit instanceof SnapshotChange.PutMember(MemberInfo member)
          && isAddedSince(new Subject(member.memberId(), true, false), epoch.number())) {
        memberIds.add(member.memberId());
      }
    }
    return memberIds;
  }

  boolean isAddedSince(Subject subject, long openingEpoch) {
    return readRow(subject).lastEpoch >= openingEpoch;
  }

  private void recordAdmissions(List<KeyChange> appliedChanges) {
    streamChanges(appliedChanges)
        .flatMap(change -> Subject.findSubject(change).filter(Subject::isAdded).stream())
        .forEachOrdered(this::recordAdmission);
  }

  private void recordAdmission(Subject subject) {
    long previousEpoch = readRow(subject).lastEpoch;
    byte[] row =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(epoch.number()).putLong(previousEpoch).array();
    if (previousEpoch < 0) {
      overlay.insertRow(createKey(subject), row);
    } else {
      overlay.updateRow(createKey(subject), row);
    }
  }

  private Optional<Subject> findReplacedSubject(KeyChange change, long openingEpoch) {
    return Subject.findSubject(change)
        .filter(subject -> !subject.isAdded() && isAddedSince(subject, openingEpoch))
        .or(() -> Subject.findOwner(change).filter(owner -> isReplaced(owner, openingEpoch)));
  }

  /** A node can be proposed before its member's admission, which then is no replacement. */
  private boolean isReplaced(Subject owner, long openingEpoch) {
    return isAddedSince(owner, openingEpoch)
        && (readRow(owner).previousEpoch >= openingEpoch
            || overlay.getEpoch(openingEpoch).snapshot().findMember(owner.id()).isPresent());
  }

  private Row readRow(Subject subject) {
    byte[] row = overlay.getState(createKey(subject));
    if (row == null) {
      return new Row(-1, -1);
    }
    ByteBuffer buffer = ByteBuffer.wrap(row);
    return new Row(buffer.getLong(), buffer.getLong());
  }

  private Stream<KeyChange> streamChanges(List<KeyChange> changes) {
    return epoch.rulesVersion() < RulesVersion.THIRD ? Stream.empty() : changes.stream();
  }

  private static byte[] createKey(Subject subject) {
    return subject.isMember()
        ? StateKeys.forMemberAdmission(subject.id())
        : StateKeys.forNodeAdmission(subject.id());
  }
}
