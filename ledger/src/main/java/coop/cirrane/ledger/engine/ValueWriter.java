package coop.cirrane.ledger.engine;

import com.google.common.collect.Lists;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.state.AdmissionEpochs;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.KeyVersion;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.values.Editor;
import coop.cirrane.ledger.values.ValueMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Writes one block's passed changes to the map of values. */
final class ValueWriter {
  /**
   * See {@link Entry.Decision}.
   *
   * @param refusal empty unless the proposal is superseded
   */
  record Result(
      String refusal, long keyVersion, List<Long> furtherKeyVersions, List<Long> previousIndexes) {
    static final Result NONE = new Result("", 0, List.of(), List.of());
  }

  private record Write(String type, ByteBuffer key, ByteBuffer value, KeyVersion previous) {}

  private final Overlay overlay;
  private final AdmissionEpochs admissions;
  private final Editor editor;

  /** Whether a key can still have its value in a row of an earlier rules version. */
  private final boolean hasLegacyRows;

  ValueWriter(Overlay overlay, Epoch epoch, Editor editor, boolean hasLegacyRows) {
    this.overlay = overlay;
    this.editor = editor;
    this.hasLegacyRows = hasLegacyRows;
    admissions = new AdmissionEpochs(overlay, epoch);
  }

  /** Applies all changes of an approved proposal, or none of them. */
  Result applyProposal(
      Proposal proposal, PendingChanges pendingChanges, long openingEpoch, long ledgerIndex) {
    List<Write> writes =
        proposal.changeCount() == 1
            ? List.of(
                createWrite(
                    proposal.firstType(), proposal.firstKeyBytes(), proposal.firstValueBytes()))
            : proposal.changes().stream()
                .map(
                    change ->
                        createWrite(
                            change.type(),
                            StandardCharsets.UTF_8.encode(change.key()),
                            StandardCharsets.UTF_8.encode(change.value())))
                .toList();
    OptionalLong effectiveMs = proposal.effectiveMs();
    Optional<String> refusal = Optional.empty();
    for (int index = 0; refusal.isEmpty() && index < writes.size(); index++) {
      refusal = editor.checkPut(writes.get(index).type, writes.get(index).key, effectiveMs);
    }
    if (refusal.isEmpty() && !pendingChanges.isUnconditional(proposal)) {
      refusal =
          admissions.applyConditions(
              pendingChanges,
              proposal.changes(),
              openingEpoch,
              index -> writes.get(index).previous.version());
    }
    if (refusal.isPresent()) {
      return new Result(refusal.get(), 0, List.of(), List.of());
    }
    writes.forEach(
        write -> editor.put(write.type, write.key, write.value, effectiveMs, ledgerIndex));
    return new Result(
        "",
        writes.getFirst().previous.version() + 1,
        Lists.transform(writes.subList(1, writes.size()), write -> write.previous.version() + 1),
        Lists.transform(writes, write -> write.previous.ledgerIndex()));
  }

  private Write createWrite(String type, ByteBuffer key, ByteBuffer value) {
    if (hasLegacyRows) {
      importRow(type, StandardCharsets.UTF_8.decode(key.duplicate()).toString());
    }
    return new Write(type, key, value, editor.getVersion(type, key));
  }

  /** Moves a key's row of an earlier rules version, if it has one, into the map. */
  void importRow(String type, String key) {
    KeyValue.findInTable(overlay, type, key)
        .ifPresent(
            row -> {
              editor.importValue(type, StandardCharsets.UTF_8.encode(key), row);
              overlay.deleteRow(StateKeys.forValue(type, key));
            });
  }

  /** See {@link Editor#takeRewrittenVersionCount}. */
  int takeRewrittenVersionCount() {
    return editor.takeRewrittenVersionCount();
  }

  ValueMap build() {
    return editor.build();
  }
}
