package coop.cirrane.consensus.dissemination;

import com.google.common.base.Suppliers;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Views;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts with inputs that recent blocks may refer to. It has a worker verify the signatures of
 * their inputs while the block is on its way.
 */
final class PartStore {
  /** Past this, a window loses its oldest parts. It holds 0.8 s of the peak under delayed votes. */
  static final long MAX_MEMORY_BYTES_PER_WINDOW = 16 << 20;

  /**
   * A part with its decoded inputs.
   *
   * @param segment null if the payload is malformed, or this node only serves it
   * @param signatureCheck whether all inputs are validly signed; thread-safe, and computed once
   */
  record HeldPart(
      BlockPart part,
      @Nullable BodySegment segment,
      Supplier<Boolean> signatureCheck,
      long receivedMs,
      int memoryBytes) {
    /** After its block's commit, a part is only served. */
    HeldPart withoutSegment() {
      return new HeldPart(part, null, () -> false, receivedMs, part.payload().length);
    }
  }

  private static final class WindowParts {
    final SequencedMap<PartId, HeldPart> parts = new LinkedHashMap<>();
    long memoryBytes;
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final Map<Long, WindowParts> partsByWindow = new HashMap<>();
  private final Queue<PartId> unverifiedIds = new ArrayDeque<>();
  private boolean isVerifying;

  PartStore(EpochContext context, CertificateStore certificates) {
    this.context = context;
    this.certificates = certificates;
  }

  @Nullable HeldPart findPart(PartId id) {
    WindowParts window = partsByWindow.get(Views.getWindow(id.view()));
    return window == null ? null : window.parts.get(id);
  }

  /** Requires a part with a new ID. A leader passes no segment, since it only serves its parts. */
  void addPart(BlockPart part, @Nullable BodySegment segment) {
    Supplier<Boolean> signatureCheck =
        Suppliers.memoize(
            () ->
                segment != null
                    && context.replica.ledger().verifyParts(context.epoch, segment.parts()));
    SegmentCost cost = segment == null ? new SegmentCost(0, false) : SegmentCost.estimate(segment);
    int memoryBytes = 2 * part.payload().length + cost.memoryBytes();
    WindowParts window =
        partsByWindow.computeIfAbsent(Views.getWindow(part.id().view()), _ -> new WindowParts());
    window.parts.put(
        part.id(), new HeldPart(part, segment, signatureCheck, context.getNowMs(), memoryBytes));
    window.memoryBytes += memoryBytes;
    while (window.memoryBytes > MAX_MEMORY_BYTES_PER_WINDOW) {
      window.memoryBytes -= window.parts.pollFirstEntry().getValue().memoryBytes();
    }
    if (cost.isCheckedAhead()) {
      unverifiedIds.add(part.id());
      verifyNextPart();
    }
  }

  /**
   * Verifies one part at a time, so that the check of a complete block waits for at most one, and a
   * slow or lagging node skips the parts of the blocks that get notarized without it.
   */
  private void verifyNextPart() {
    while (!isVerifying && !unverifiedIds.isEmpty()) {
      HeldPart held = findPart(unverifiedIds.remove());
      if (held != null
          && held.part().id().view() >= certificates.getCurrentView()
          && !CatchUpRules.isLagging(certificates)) {
        isVerifying = true;
        context.offload(
            held.signatureCheck(),
            _ -> {
              isVerifying = false;
              verifyNextPart();
            });
      }
    }
  }

  void removeViews(LongPredicate isObsolete) {
    unverifiedIds.removeIf(id -> isObsolete.test(id.view()));
    for (WindowParts window : partsByWindow.values()) {
      window.parts.keySet().removeIf(id -> isObsolete.test(id.view()));
      window.parts.replaceAll(
          (id, held) ->
              held.segment() != null && id.view() <= certificates.getCommittedView()
                  ? held.withoutSegment()
                  : held);
      window.memoryBytes = window.parts.values().stream().mapToLong(HeldPart::memoryBytes).sum();
    }
    partsByWindow.values().removeIf(window -> window.parts.isEmpty());
  }
}
