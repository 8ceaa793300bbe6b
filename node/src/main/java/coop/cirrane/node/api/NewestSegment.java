package coop.cirrane.node.api;

import com.google.common.base.Suppliers;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Domain;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that the latest head finalized. Every follower that is current asks for them at the
 * same moment, so they share one encoding, which needs neither the disk nor a query thread
 * (journal/mirror.md). One thread adds blocks, and any thread reads.
 */
final class NewestSegment {
  /** Bounds the retained heap, and the work of a request's thread. */
  static final int MAX_BODY_BYTES = 512 << 10;

  static final int MAX_BLOCK_COUNT = 16;

  private record Encoding(long fromHeight, long headHeight, Supplier<byte[]> bytes) {}

  /** The consecutive blocks that await a head, or the last of them. */
  private final List<Block> pendingBlocks = new ArrayList<>();

  private volatile @Nullable Encoding encoding;

  /** Returns the body of an answer of {@code /v1/blocks}. */
  static byte[] encodeSegment(ChainSegment segment) {
    return new ByteWriter().writeByte(Domain.FORMAT_VERSION).write(segment).toBytes();
  }

  void addBlock(Block block, Optional<Head> head) {
    long height = block.header().height();
    // A checkpoint skips heights.
    if (!pendingBlocks.isEmpty() && pendingBlocks.getLast().header().height() != height - 1) {
      pendingBlocks.clear();
    }
    pendingBlocks.add(block);
    while (pendingBlocks.size() > MAX_BLOCK_COUNT
        || pendingBlocks.stream().mapToLong(Block::getBodyByteCount).sum() > MAX_BODY_BYTES) {
      pendingBlocks.removeFirst();
    }
    if (head.isPresent() && !pendingBlocks.isEmpty()) {
      ChainSegment segment = new ChainSegment(pendingBlocks, List.of(), head.get());
      encoding =
          new Encoding(
              height + 1 - pendingBlocks.size(),
              height,
              Suppliers.memoize(() -> encodeSegment(segment)));
      pendingBlocks.clear();
    }
  }

  /** Returns the segment with exactly these bounds. The caller must not modify the array. */
  Optional<byte[]> findEncoding(long fromHeight, long headHeight) {
    return Optional.ofNullable(encoding)
        .filter(found -> found.fromHeight() == fromHeight && found.headHeight() == headHeight)
        .map(found -> found.bytes().get());
  }
}
