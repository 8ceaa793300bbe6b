package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.engine.EngineBuilder;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sends the parts of this node's blocks while it builds them. See journal/body-segments.md. */
public final class BodyStreamer {
  /** The bodies of one view that a leader starts ahead, and that a follower executes. */
  public static final int MAX_BODY_COUNT_PER_VIEW = 3;

  /** Less than this fraction of a segment travels with the header, so a small block is whole. */
  private static final int MIN_SEGMENT_DIVISOR = 8;

  private final EpochContext context;
  private final Disseminator disseminator;
  private final int segmentBytes;
  private final NavigableMap<Long, Integer> nextIndexesByView = new TreeMap<>();

  public BodyStreamer(EpochContext context, Disseminator disseminator) {
    this.context = context;
    this.disseminator = disseminator;
    segmentBytes = context.replica.config().partBytes();
  }

  public OutgoingBody startBody(EngineBuilder builder, long timestampMs) {
    return new OutgoingBody(builder, timestampMs);
  }

  public void runTick() {
    disseminator.runTick();
    nextIndexesByView.headMap(Views.getFirstView(context.getTargets().currentWindow() - 1)).clear();
  }

  /** The body of one block. */
  public final class OutgoingBody {
    private final EngineBuilder builder;
    private final long timestampMs;
    private final int firstIndex;
    private int endIndex;
    private int sentPartCount;
    private int unsentByteCount;

    /** False once some parts have not been sent, so that no later ones can be. */
    private boolean isStreaming = disseminator.canSendParts();

    private OutgoingBody(EngineBuilder builder, long timestampMs) {
      this.builder = builder;
      this.timestampMs = timestampMs;
      firstIndex = nextIndexesByView.getOrDefault(builder.view(), 0);
      endIndex = firstIndex;
    }

    /** Precedes each offer of an input of {@code byteCount} bytes. Sends a segment that is full. */
    public void reserveBytes(int byteCount) {
      if (unsentByteCount + byteCount > segmentBytes) {
        sendSegment();
      }
      unsentByteCount += byteCount;
    }

    /** Sends the inputs so far unless they are few. They then travel while the block is built. */
    public void flushInputs() {
      if (unsentByteCount >= segmentBytes / MIN_SEGMENT_DIVISOR) {
        sendSegment();
      }
    }

    private void sendSegment() {
      unsentByteCount = 0;
      List<BodyPart> parts = isStreaming ? builder.executor().sealParts() : List.of();
      if (parts.isEmpty()) {
        return;
      }
      byte[] payload =
          new BodySegment(builder.parent().blockHash(), timestampMs, firstIndex, parts).encode();
      isStreaming =
          payload.length <= BlockPart.MAX_PAYLOAD_BYTES && endIndex < PartId.OUTLINE_INDEX;
      if (isStreaming) {
        disseminator.sendInputs(new PartId(builder.view(), endIndex++), payload);
        nextIndexesByView.put(builder.view(), endIndex);
        sentPartCount += parts.size();
      }
    }

    /** Sends the block of this body: whole, unless its rest fits one part. */
    public void sendBlock(
        SignedBlock signed, List<Certificate> justification, int nextLeaderIndex) {
      if (endIndex > firstIndex) {
        List<BodyPart> parts = signed.block().getParts();
        BlockOutline outline =
            new BlockOutline(
                signed.block().header(),
                signed.signature(),
                firstIndex,
                endIndex,
                parts.subList(sentPartCount, parts.size()));
        if (disseminator.trySendOutline(signed, outline, justification, nextLeaderIndex)) {
          return;
        }
      }
      disseminator.sendWholeBlock(signed, justification, nextLeaderIndex);
    }
  }
}
