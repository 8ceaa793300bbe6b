package coop.cirrane.ledger.execution;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.KeyVersion;
import coop.cirrane.ledger.table.StateKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Applies all changes of an approved proposal to one block's state, or none of them.
 *
 * @param changedMs the time that value rows get; 0 under rules version 1, whose rows have none
 */
record ProposalApplier(Overlay overlay, PendingChanges pendingChanges, long changedMs) {
  /**
   * See {@link Entry.Decision} and {@link DecidedProposal}.
   *
   * @param refusal empty if the proposal took effect
   */
  record Result(
      String refusal, long keyVersion, List<Long> furtherKeyVersions, long previousIndex) {
    static final Result NONE = new Result("", 0, List.of(), -1);
  }

  private record Slot(byte[] key, Digest keyHash, KeyVersion previous) {}

  Result applyProposal(Proposal proposal, long ledgerIndex) {
    List<KeyChange> changes = proposal.changes();
    Slot[] slots = new Slot[changes.size()];
    for (int index = 0; index < slots.length; index++) {
      byte[] key = StateKeys.forValue(changes.get(index).type(), changes.get(index).key());
      Digest keyHash = Digest.hash(key);
      slots[index] = new Slot(key, keyHash, overlay.getVersion(key, keyHash));
    }
    Optional<String> refusal =
        pendingChanges.applyChanges(changes, index -> slots[index].previous.version());
    if (refusal.isPresent()) {
      return new Result(refusal.get(), 0, List.of(), -1);
    }
    OptionalLong effectiveMs = proposal.effectiveMs();
    for (int index = 0; index < slots.length; index++) {
      Slot slot = slots[index];
      long version = slot.previous.version() + 1;
      overlay.putVersion(slot.keyHash, new KeyVersion(version, ledgerIndex));
      byte[] row =
          new KeyValue(changes.get(index).value(), version, ledgerIndex, changedMs, effectiveMs)
              .encodeRow();
      if (version == 1) {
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
}
