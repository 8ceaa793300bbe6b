package coop.cirrane.node.transport;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The frames that wait for one peer. When a limit is reached or a frame is stale, the oldest frames
 * are dropped, so a peer that resumes gets recent messages only.
 */
final class OutboundQueue {
  static final int MAX_BYTE_COUNT = 16 << 20;
  static final int MAX_FRAME_COUNT = 1_024;
  static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(3);

  /** The totals of all queues. A shared frame counts once. */
  static final class Totals {
    volatile long byteCount;
    final LongAdder droppedFrameCount = new LongAdder();

    private void addBytes(long delta) {
      long sum = byteCount + delta;
      byteCount = sum;
    }
  }

  private final Totals totals;
  private final Deque<Frame> frames = new ArrayDeque<>(2);
  private int byteCount;

  /**
   * The frame whose first {@link #writtenLength} bytes are on the connection. It must be finished.
   */
  private @Nullable Frame partialFrame;

  private int writtenLength;
  private boolean hasUnreportedDrop;

  OutboundQueue(Totals totals) {
    this.totals = totals;
  }

  void add(Frame frame) {
    dropStaleFrames(frame.creationTimeNs);
    while (frames.size() >= MAX_FRAME_COUNT || byteCount + frame.bytes.length > MAX_BYTE_COUNT) {
      dropOldest();
    }
    frames.add(frame);
    byteCount += frame.bytes.length;
    if (frame.referenceCount++ == 0) {
      totals.addBytes(frame.bytes.length);
    }
  }

  void dropStaleFrames(long nowNs) {
    while (!frames.isEmpty() && nowNs - frames.element().creationTimeNs > MAX_AGE_NS) {
      dropOldest();
    }
  }

  /** Returns the number of bytes that are not written yet. */
  int getByteCount() {
    return byteCount + (partialFrame == null ? 0 : partialFrame.bytes.length - writtenLength);
  }

  /** Returns the creation time of the oldest frame. The queue must not be empty. */
  long getOldestTimeNs() {
    return (partialFrame == null ? frames.element() : partialFrame).creationTimeNs;
  }

  boolean hasPartialFrame() {
    return partialFrame != null;
  }

  /** Moves the next {@code length} bytes to {@code output}. */
  void transferTo(ByteBuf output, int length) {
    for (int remaining = length; remaining > 0; ) {
      Frame frame = partialFrame;
      if (frame == null) {
        frame = removeOldest();
        partialFrame = frame;
      }
      int count = Math.min(remaining, frame.bytes.length - writtenLength);
      output.writeBytes(frame.bytes, writtenLength, count);
      writtenLength += count;
      remaining -= count;
      if (writtenLength == frame.bytes.length) {
        releasePartialFrame();
      }
    }
  }

  /** Discards the rest of a frame whose connection is no longer used. */
  void releasePartialFrame() {
    if (partialFrame != null) {
      release(partialFrame);
      partialFrame = null;
      writtenLength = 0;
    }
  }

  /** Drops the frames that are not started. */
  void clear() {
    while (!frames.isEmpty()) {
      dropOldest();
    }
  }

  private void dropOldest() {
    release(removeOldest());
    totals.droppedFrameCount.increment();
    hasUnreportedDrop = true;
  }

  /** Returns true once for the frames that were dropped, when all remaining ones are written. */
  boolean takeDropReport() {
    boolean isDue = hasUnreportedDrop && getByteCount() == 0;
    hasUnreportedDrop &= !isDue;
    return isDue;
  }

  private Frame removeOldest() {
    Frame frame = frames.remove();
    byteCount -= frame.bytes.length;
    return frame;
  }

  private void release(Frame frame) {
    if (--frame.referenceCount == 0) {
      totals.addBytes(-frame.bytes.length);
    }
  }
}
