package coop.cirrane.node.storage;

import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.ledger.archive.BlockBallots;
import coop.cirrane.node.disk.ScratchWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Keeps the packed ballots of blocks in large arrays that it reuses, oldest first, so that they
 * never become work for the garbage collector. Thread-safe.
 */
final class BallotCache {
  /** With its header, an array fills two regions of the collector. */
  static final int CHUNK_BYTES = (2 << 20) - 64;

  /** Covers the answers that come seconds late, and the expiry of those that never come. */
  private static final long MIN_AGE_NS = 12_000_000_000L;

  private static final ScratchWriter BUFFER = new ScratchWriter();

  private static final class Chunk {
    final byte[] bytes;
    final List<Long> heights = new ArrayList<>();

    /** The threads that read or write the array, or -1 once it belongs to a newer chunk. */
    final AtomicInteger userCount = new AtomicInteger();

    int usedByteCount;
    long lastWriteNs;

    Chunk(byte[] bytes) {
      this.bytes = bytes;
    }

    boolean tryAcquire() {
      return userCount.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
    }
  }

  private record Slot(Chunk chunk, BlockBallots ballots) {}

  private final int maxChunkCount;
  private final Map<Long, Slot> slotsByHeight = new ConcurrentHashMap<>();
  private final Deque<Chunk> chunks = new ArrayDeque<>();

  BallotCache(int maxChunkCount) {
    this.maxChunkCount = maxChunkCount;
  }

  /** Returns false if the block is absent. {@code reader} must not keep its argument. */
  boolean tryRead(long height, Consumer<BlockBallots> reader) {
    Slot slot = slotsByHeight.get(height);
    if (slot == null || !slot.chunk.tryAcquire()) {
      return false;
    }
    try {
      reader.accept(slot.ballots);
      return true;
    } finally {
      slot.chunk.userCount.decrementAndGet();
    }
  }

  /** Packs a block, and passes it to {@code reader}. One larger than a chunk is not kept. */
  void addBlock(long height, BlockBody body, Consumer<BlockBallots> reader) {
    ByteWriter writer = BUFFER.take();
    BlockBallots.Layout layout = BlockBallots.write(body, writer);
    if (writer.size() > CHUNK_BYTES) {

      reader.accept(new BlockBallots(writer.copyBytes(), 0, layout));
      return;
    }
    Slot slot = store(height, writer, layout);
    try {
      reader.accept(slot.ballots);
    } finally {
      slot.chunk.userCount.decrementAndGet();
    }
  }

  /** Returns a slot whose chunk the caller has acquired. */
  private synchronized Slot store(long height, ByteWriter writer, BlockBallots.Layout layout) {
    if (chunks.isEmpty() || chunks.getLast().usedByteCount + writer.size() > CHUNK_BYTES) {
      chunks.addLast(new Chunk(takeArray()));
    }
    Chunk chunk = chunks.getLast();
    chunk.userCount.incrementAndGet();
    writer.asByteBuffer().get(chunk.bytes, chunk.usedByteCount, writer.size());
    Slot slot = new Slot(chunk, new BlockBallots(chunk.bytes, chunk.usedByteCount, layout));
    chunk.usedByteCount += writer.size();
    chunk.lastWriteNs = System.nanoTime();
    chunk.heights.add(height);
    slotsByHeight.put(height, slot);
    return slot;
  }

  /** An array that a slow thread still reads is left to that thread. */
  private byte[] takeArray() {
    if (chunks.size() == maxChunkCount || isOldestIdleFor(MIN_AGE_NS)) {
      Chunk oldest = removeOldest();
      if (oldest.userCount.compareAndSet(0, -1)) {
        return oldest.bytes;
      }
    }
    return new byte[CHUNK_BYTES];
  }

  /** Frees the chunks that the current load does not need. */
  synchronized void trim() {
    while (isOldestIdleFor(2 * MIN_AGE_NS)) {
      var _ = removeOldest();
    }
  }

  private boolean isOldestIdleFor(long durationNs) {
    return !chunks.isEmpty() && System.nanoTime() - chunks.getFirst().lastWriteNs > durationNs;
  }

  private Chunk removeOldest() {
    Chunk oldest = chunks.removeFirst();
    for (Long height : oldest.heights) {
      slotsByHeight.computeIfPresent(height, (_, slot) -> slot.chunk.equals(oldest) ? null : slot);
    }
    return oldest;
  }
}
