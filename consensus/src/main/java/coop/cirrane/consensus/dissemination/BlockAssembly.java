package coop.cirrane.consensus.dissemination;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.dissemination.PartStore.HeldPart;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.core.block.SignedBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One outline and the repair of its parts. A node requests a late part from the nodes that sent it
 * the outline, and serves those to which it sent it, each once. A request thus climbs the block's
 * own two paths as far as the part is missing, at most to the leader.
 */
final class BlockAssembly {
  /** How long a part may follow a later one, or its outline. */
  private static final long REPAIR_DELAY_MS = 25;

  /** Many missing parts are probably queued behind each other, so each prolongs the wait. */
  private static final long REPAIR_DELAY_MS_PER_PART = 4;

  final BlockPart part;
  final BlockOutline outline;

  private final EpochContext context;

  private final PartStore store;

  /** By missing part, the nodes that have requested it. */
  private final Map<PartId, BitSet> requestersByMissingId = new HashMap<>();

  private final BitSet sources = new BitSet();
  private final BitSet unservedRecipients = new BitSet();
  private boolean isRepairing;

  BlockAssembly(EpochContext context, PartStore store, BlockPart part, BlockOutline outline) {

    this.context = context;

    this.store = store;
    this.part = part;
    this.outline = outline;
    for (PartId id : outline.partIds()) {
      if (store.findPart(id) == null) {
        requestersByMissingId.put(id, new BitSet());
      }
    }
  }

  boolean isComplete() {
    return requestersByMissingId.isEmpty();
  }

  boolean hasRequested(int sourceIndex, PartId id) {
    return isRepairing && sources.get(sourceIndex) && requestersByMissingId.containsKey(id);
  }

  void addRecipients(int[] nodeIndexes) {
    IntStream.of(nodeIndexes).forEach(unservedRecipients::set);
  }

  void addSource(int sourceIndex) {
    if (isComplete() || sources.get(sourceIndex)) {
      return;
    }
    if (sources.isEmpty()) {
      long delayMs = REPAIR_DELAY_MS + REPAIR_DELAY_MS_PER_PART * requestersByMissingId.size();
      context.runLater(
          Math.max(0, delayMs - computeGapAgeMs()),
          () -> {
            isRepairing = true;
            requestMissingParts(sources.stream());
          });
    } else if (isRepairing) {
      requestMissingParts(IntStream.of(sourceIndex));
    }
    sources.set(sourceIndex);
  }

  /** Returns how long ago the first part arrived that was sent after all missing ones. */
  private long computeGapAgeMs() {
    long ageMs = 0;
    for (PartId id : outline.partIds().reversed()) {
      HeldPart held = store.findPart(id);
      if (held == null) {
        break;
      }
      ageMs = Math.max(ageMs, context.getNowMs() - held.receivedMs());
    }
    return ageMs;
  }

  private void requestMissingParts(IntStream sourceIndexes) {
    if (!isComplete()) {
      context.send(
          sourceIndexes,
          new Message.PartRequest(
              context.getEpochNumber(),
              part.id().view(),
              outline.partIds().stream().filter(requestersByMissingId::containsKey).toList()));
    }
  }

  /** Sends the requested parts, now or when they arrive. */
  void serveRequest(int senderIndex, List<PartId> requestedIds) {
    if (!unservedRecipients.get(senderIndex)) {
      return;
    }
    unservedRecipients.clear(senderIndex);
    for (PartId id : outline.partIds().stream().filter(requestedIds::contains).toList()) {
      HeldPart held = store.findPart(id);
      BitSet requesters = requestersByMissingId.get(id);
      if (requesters != null) {
        requesters.set(senderIndex);
      } else if (held != null) {
        context.send(senderIndex, new Message.Part(context.getEpochNumber(), held.part()));
      }
    }
  }

  /**
   * Takes a part that has entered the store, and returns whether it was the last missing one.
   *
   * @param recipients the nodes to which this node has just forwarded it
   */
  boolean addPart(BlockPart received, int[] recipients) {
    BitSet requesters = requestersByMissingId.remove(received.id());
    if (requesters == null) {
      return false;
    }
    IntStream.of(recipients).forEach(requesters::clear);
    context.send(requesters.stream(), new Message.Part(context.getEpochNumber(), received));
    return isComplete();
  }

  /** Returns nothing if a part has been evicted, or if the leader sent parts that do not match. */
  Optional<SignedBlock> assembleBlock() {
    return findParts()
        .filter(parts -> parts.stream().allMatch(held -> held.segment() != null))
        .flatMap(
            parts ->
                outline.assemble(Lists.transform(parts, held -> requireNonNull(held.segment()))));
  }

  /**
   * Returns a check of the result of {@link #assembleBlock} that verifies no part again. It fails
   * if a part has been evicted, so only its success is final.
   */
  Supplier<Boolean> createSignatureCheck() {
    Optional<List<HeldPart>> parts = findParts();
    return () ->
        parts.isPresent()
            && parts.get().stream().allMatch(held -> held.signatureCheck().get())
            && context.replica.ledger().verifyParts(context.epoch, outline.lastParts());
  }

  private Optional<List<HeldPart>> findParts() {
    List<HeldPart> parts = new ArrayList<>();
    for (PartId id : outline.partIds()) {
      HeldPart held = store.findPart(id);
      if (held == null) {
        return Optional.empty();
      }
      parts.add(held);
    }
    return Optional.of(parts);
  }
}
