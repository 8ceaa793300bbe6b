package coop.cirrane.consensus.dissemination;

import com.google.common.primitives.ImmutableIntArray;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.CompactBlock;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.protocol.StreamedInputs;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Cuts a leader's inputs into parts as they arrive, so that a block travels as references to them.
 * What no caller has offered ahead is cut when its block is sent. See journal/block-streaming.md.
 */
public final class BlockStreamer {
  /** Less than this fraction of a part stays in the block, so a small block has no parts. */
  private static final int MIN_PART_DIVISOR = 8;

  /** Limits, per window, what is sent ahead and taken by no block. */
  private static final int MAX_UNUSED_BYTES = 1 << 20;

  /** A part of this node. */
  private static final class SentPart {
    final PartId id;
    final List<Object> inputs;
    final int memoryBytes;

    /** The index of its first input in the compact block that is being encoded, or -1. */
    int firstInputIndex = -1;

    SentPart(PartId id, List<Object> inputs, byte[] payload) {
      memoryBytes = 2 * payload.length + LegacyPartFormat.estimateMemoryBytes(inputs);
      this.id = id;
      this.inputs = inputs;
    }
  }

  private record Location(SentPart part, int inputIndex) {}

  private final EpochContext context;
  private final Disseminator disseminator;
  private final int partBytes;
  private final List<SentPart> sentParts = new ArrayList<>();

  /** The inputs of {@link #sentParts} that no block has taken. */
  private final Map<Object, Location> locations = new HashMap<>();

  private final Set<Object> unsentInputs = new LinkedHashSet<>();
  private int unsentByteCount;
  private int unusedByteCount;
  private long view = Views.BASE_VIEW;

  /** Whether the block of {@link #view} is still to come. */
  private boolean isViewOpen;

  public BlockStreamer(EpochContext context, Disseminator disseminator) {
    this.context = context;
    this.disseminator = disseminator;
    partBytes = context.replica.config().partBytes();
  }

  /** Starts or continues to send inputs ahead of this node's block at {@code nextView}. */
  public void startView(long nextView) {
    if (nextView != view) {
      if (Views.getWindow(nextView) != Views.getWindow(view)) {
        clearWindow();
      }
      view = nextView;
      removeOldParts();
    }
    isViewOpen = disseminator.canSendParts();
    sendUnsentInputs(partBytes);
  }

  /**
   * No block may refer to a part that followers have evicted. Earlier views get a third of their
   * store, which leaves the rest to this view and the next.
   */
  private void removeOldParts() {
    sentParts.removeIf(sent -> !sent.id.isUsableAt(view));
    long memoryBytes = sentParts.stream().mapToLong(sent -> sent.memoryBytes).sum();
    while (memoryBytes > PartStore.MAX_MEMORY_BYTES_PER_WINDOW / 3) {
      memoryBytes -= sentParts.removeFirst().memoryBytes;
    }
    Set<SentPart> keptParts = Set.copyOf(sentParts);
    locations.values().removeIf(location -> !keptParts.contains(location.part()));
  }

  private void clearWindow() {
    sentParts.clear();
    locations.clear();
    unsentInputs.clear();
    unsentByteCount = 0;
    unusedByteCount = 0;
  }

  /** Takes verified {@link StreamedInputs} that one of this node's next blocks will likely hold. */
  public void offerInputs(List<?> inputs) {
    if (view == Views.BASE_VIEW || !disseminator.canSendParts()) {
      return;
    }
    for (Object input : inputs) {
      if (unusedByteCount + unsentByteCount < MAX_UNUSED_BYTES) {
        addUnsentInput(input);
      }
    }
    if (isViewOpen) {
      sendUnsentInputs(partBytes);
    }
  }

  private void addUnsentInput(Object input) {
    int byteCount = StreamedInputs.getByteCount(input);
    if (byteCount <= BlockPart.MAX_INPUT_BYTES
        && !locations.containsKey(input)
        && unsentInputs.add(input)) {
      unsentByteCount += byteCount;
    }
  }

  /** Sends the last offered inputs, which then travel while the block is executed and signed. */
  public void flushInputs() {
    if (isViewOpen) {
      sendUnsentInputs(Math.ceilDiv(partBytes, MIN_PART_DIVISOR));
    }
  }

  /** Sends parts for as long as {@code minByteCount} bytes are unsent. */
  private void sendUnsentInputs(int minByteCount) {
    while (isViewOpen && unsentByteCount >= minByteCount) {
      List<Object> inputs = new ArrayList<>();
      int byteCount = 0;
      for (var iterator = unsentInputs.iterator(); iterator.hasNext(); iterator.remove()) {
        Object input = iterator.next();
        int inputByteCount = StreamedInputs.getByteCount(input);
        if (byteCount > 0 && byteCount + inputByteCount > partBytes) {
          break;
        }
        inputs.add(input);
        byteCount += inputByteCount;
      }
      unsentByteCount -= byteCount;
      unusedByteCount += byteCount;
      sendPart(inputs);
    }
  }

  /** Inputs beyond the parts that a view allows stay in their block. */
  private void sendPart(List<Object> inputs) {
    BlockBody body = StreamedInputs.replaceInputs(BlockBody.EMPTY, inputs);
    byte[] payload = body.encode();
    PartId lastId = sentParts.isEmpty() ? null : sentParts.getLast().id;
    PartId id = new PartId(view, lastId != null && lastId.view() == view ? lastId.index() + 1 : 0);
    if (payload.length > BlockPart.MAX_PAYLOAD_BYTES || !StreamedInputs.hasValidCounts(body)) {
      sendPart(inputs.subList(0, inputs.size() / 2));
      sendPart(inputs.subList(inputs.size() / 2, inputs.size()));
    } else if (!id.isCompactBlock()) {
      SentPart sent = new SentPart(id, StreamedInputs.listInputs(body), payload);
      sentParts.add(sent);
      for (int index = 0; index < sent.inputs.size(); index++) {
        locations.put(sent.inputs.get(index), new Location(sent, index));
      }
      disseminator.sendInputs(id, payload);
    }
  }

  /**
   * Sends this node's block: in the compact form if parts hold some of its inputs.
   *
   * @param nextLeaderIndex a node that gets its own copy first, or -1
   */
  public void sendBlock(SignedBlock signed, List<Certificate> justification, int nextLeaderIndex) {
    BlockBody body = signed.block().getBody();
    List<Object> inputs = StreamedInputs.listInputs(body);
    // What has been offered since the build is for the next block.
    inputs.forEach(unsentInputs::remove);
    List<Object> laterInputs = List.copyOf(unsentInputs);
    unsentInputs.clear();
    unsentByteCount = 0;
    startView(signed.block().view());
    CompactBlock compact = null;
    if (isViewOpen) {
      inputs.forEach(this::addUnsentInput);
      flushInputs();
      compact = createCompactBlock(signed, body, inputs);
    }
    isViewOpen = false;
    unsentInputs.clear();
    unsentByteCount = 0;
    offerInputs(laterInputs);
    if (compact == null
        || compact.partIds().isEmpty()
        || !disseminator.trySendOutline(signed, compact, justification, nextLeaderIndex)) {
      disseminator.sendWholeBlock(signed, justification, nextLeaderIndex);
    }
  }

  private CompactBlock createCompactBlock(SignedBlock signed, BlockBody body, List<Object> inputs) {
    sentParts.forEach(sent -> sent.firstInputIndex = -1);
    for (Object input : inputs) {
      Location location = locations.get(input);
      if (location != null) {
        location.part().firstInputIndex = 0;
      }
    }
    List<PartId> partIds = new ArrayList<>();
    int partInputCount = 0;
    for (SentPart sent : sentParts) {
      if (sent.firstInputIndex == 0) {
        partIds.add(sent.id);
        sent.firstInputIndex = partInputCount;
        partInputCount += sent.inputs.size();
      }
    }
    List<Object> remainingInputs = new ArrayList<>();
    ImmutableIntArray.Builder inputIndexes = ImmutableIntArray.builder(inputs.size());
    for (Object input : inputs) {
      Location location = locations.remove(input);
      if (location == null) {
        inputIndexes.add(partInputCount + remainingInputs.size());
        remainingInputs.add(input);
      } else {
        inputIndexes.add(location.part().firstInputIndex + location.inputIndex());
        unusedByteCount -= StreamedInputs.getByteCount(input);
      }
    }
    return new CompactBlock(
        signed.block().header(),
        signed.signature(),
        partIds,
        StreamedInputs.replaceInputs(body, remainingInputs),
        inputIndexes.build());
  }

  /** Prepares a node that leads soon, and frees what a past window holds. */
  public void runTick() {
    disseminator.runTick();
    if (Views.getWindow(view) < context.getTargets().currentWindow() - 1) {
      clearWindow();
      view = Views.BASE_VIEW;
      isViewOpen = false;
    }
  }
}
