package coop.cirrane.ledger.engine;

import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.block.PartsBody;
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
  private int sealedCount;
  private @Nullable PendingInputs<?> current;

  final PendingInputs<SignedProposal> proposals = new PendingInputs<>(BodyPart.Proposals::new);
  final PendingInputs<RangeRecord> records = new PendingInputs<>(BodyPart.Records::new);
  final PendingInputs<NumberedWithdrawal> withdrawals =
      new PendingInputs<>(BodyPart.Withdrawals::new);
  final PendingInputs<Evidence> evidence = new PendingInputs<>(BodyPart.EvidenceList::new);
  final PendingInputs<Fence> fences = new PendingInputs<>(BodyPart.Fences::new);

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

  private void endPart() {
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
