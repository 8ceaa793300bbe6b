package coop.cirrane.ledger.engine;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Groups a block's inputs into parts, in the order of their execution. */
final class BodyBuilder {
  private final List<BodyPart> parts = new ArrayList<>();
  private final int maxRecordBytesPerPart;
  private int sealedCount;

  /** The counted bytes of the records in the current part. */
  private int recordByteCount;

  private @Nullable PendingInputs<?> current;

  final PendingInputs<SignedProposal> proposals = new PendingInputs<>(BodyPart.Proposals::new);
  final PendingInputs<RangeRecord> records = new PendingInputs<>(BodyPart.Records::new);
  final PendingInputs<NumberedWithdrawal> withdrawals =
      new PendingInputs<>(BodyPart.Withdrawals::new);
  final PendingInputs<Evidence> evidence = new PendingInputs<>(BodyPart.EvidenceList::new);
  final PendingInputs<Fence> fences = new PendingInputs<>(BodyPart.Fences::new);

  BodyBuilder(int rulesVersion) {
    maxRecordBytesPerPart =
        rulesVersion < RulesVersion.FIFTH ? Integer.MAX_VALUE : Limits.MAX_RECORD_BYTES_PER_PART;
  }

  /** The inputs of one kind that are in no part yet. */
  final class PendingInputs<T> {
    private final List<T> inputs = new ArrayList<>();
    private final Function<List<T>, BodyPart> createPart;

    private PendingInputs(Function<List<T>, BodyPart> createPart) {
      this.createPart = createPart;
    }

    /** Returns false if the input needs a new part, and the body has its last. */
    boolean hasCapacity() {
      return !inputs.isEmpty()
          || parts.size() + (current == null ? 0 : 1) < PartsBody.MAX_PART_COUNT;
    }

    void add(T input) {
      if (inputs.isEmpty()) {
        endPart();
        current = this;
      }
      inputs.add(input);
    }

    private BodyPart removeAll() {
      BodyPart part = createPart.apply(inputs);
      inputs.clear();
      return part;
    }
  }

  /** Returns false if the record needs a new part, and the body has its last. */
  boolean hasCapacityFor(RangeRecord record) {
    return !exceedsPart(record) || parts.size() + 1 < PartsBody.MAX_PART_COUNT;
  }

  void addRecord(RangeRecord record) {
    if (exceedsPart(record)) {
      endPart();
    }
    records.add(record);
    recordByteCount += ResolvedRecord.countBytes(record);
  }

  private boolean exceedsPart(RangeRecord record) {
    return recordByteCount > 0
        && recordByteCount + ResolvedRecord.countBytes(record) > maxRecordBytesPerPart;
  }

  private void endPart() {
    recordByteCount = 0;
    if (current != null) {
      parts.add(current.removeAll());
      current = null;
    }
  }

  /** Ends the current part, and returns the parts that no earlier call has returned. */
  List<BodyPart> sealParts() {
    endPart();
    List<BodyPart> sealed = List.copyOf(parts.subList(sealedCount, parts.size()));
    sealedCount = parts.size();
    return sealed;
  }

  List<BodyPart> listParts() {
    endPart();
    return parts;
  }
}
