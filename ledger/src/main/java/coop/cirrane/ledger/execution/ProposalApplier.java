package coop.cirrane.ledger.execution;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.state.AdmissionEpochs;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.KeyVersion;
import coop.cirrane.ledger.table.StateKeys;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Applies all changes of an approved proposal to one block's state, or none of them.
 *
 * @param changedMs the time that value rows get; 0 under rules version 1, whose rows have none
 */
record ProposalApplier(
    Overlay overlay, PendingChanges pendingChanges, AdmissionEpochs admissions, long changedMs) {
  /**
   * See {@link Entry.Decision} and {@link DecidedProposal}.
   *
   * @param refusal empty if the proposal took effect
   */
  record Result(
      String refusal, long keyVersion, List<Long> furtherKeyVersions, long previousIndex) {
    static final Result NONE = new Result("", 0, List.of(), -1);
  }

  private record Slot(byte[] key, Digest keyHash, KeyVersion previous, ByteBuffer value) {}

  Result applyProposal(Proposal proposal, long openingEpoch, long ledgerIndex) {
    Slot[] slots = new Slot[proposal.changeCount()];
    slots[0] =
        findSlot(
            StateKeys.forValue(proposal.firstType(), proposal.firstKeyBytes()),
            proposal.firstValueBytes());
    if (!pendingChanges.isUnconditional(proposal)) {
      List<KeyChange> changes = proposal.changes();
      for (int index = 1; index < slots.length; index++) {
        KeyChange change = changes.get(index);
        slots[index] =
            findSlot(
                StateKeys.forValue(change.type(), change.key()),
                ByteBuffer.wrap(change.value().getBytes(StandardCharsets.UTF_8)));
      }
      Optional<String> refusal =
          admissions.applyConditions(
              pendingChanges, changes, openingEpoch, index -> slots[index].previous.version());
      if (refusal.isPresent()) {
        return new Result(refusal.get(), 0, List.of(), -1);
      }
    }
    OptionalLong effectiveMs = proposal.effectiveMs();
    for (Slot slot : slots) {
      KeyVersion version = new KeyVersion(slot.previous.version() + 1, ledgerIndex);
      overlay.putVersion(slot.keyHash, version);
      byte[] row = KeyValue.encodeRow(slot.value, version, changedMs, effectiveMs);
      if (version.version() == 1) {
        overlay.insertRow(slot.key, row);
      } else {
        overlay.updateRow(slot.key, row);
      }
    }
    return new Result(
        "",
        slots[0].previous.version() + 1,
        slots.length == 1
            ? List.of()
            : Arrays.stream(slots).skip(1).map(slot -> slot.previous.version() + 1).toList(),
        slots[0].previous.ledgerIndex());
  }

  private Slot findSlot(byte[] key, ByteBuffer value) {
    Digest keyHash = Digest.hash(key);
    return new Slot(key, keyHash, overlay.getVersion(key, keyHash), value);
  }
}
