package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.crypto.SignatureScheme;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Consecutive finalized blocks of one epoch, with the proof that they are final.
 *
 * @param laterHeaders the headers that link the last block to {@code head}, up to and including the
 *     chain's header at the head's height; empty if the last block is at that height. See {@link
 *     #isTruncated} for a more distant head.
 */
public record ChainSegment(List<Block> blocks, List<BlockHeader> laterHeaders, Head head)
    implements Encodable {
  public static final int MAX_BLOCK_COUNT = 1_024;
  public static final int MAX_HEADER_COUNT = 8_192;

  public ChainSegment {
    checkArgument(!blocks.isEmpty(), "blocks must not be empty");
    blocks = List.copyOf(blocks);
    laterHeaders = List.copyOf(laterHeaders);
  }

  public static ChainSegment read(ByteReader reader) {
    return new ChainSegment(
        reader.readList(MAX_BLOCK_COUNT, Block::read),
        reader.readList(MAX_HEADER_COUNT, BlockHeader::read),
        Head.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(blocks).writeList(laterHeaders).write(head);
  }

  /** Returns the encoding in consecutive parts, which share the bodies of the blocks. */
  public List<ByteBuffer> encodeToBuffers() {
    List<ByteBuffer> buffers = new ArrayList<>();
    buffers.add(new ByteWriter().writeCount(blocks.size()).asByteBuffer());
    blocks.forEach(block -> buffers.addAll(block.encodeToBuffers()));
    buffers.add(new ByteWriter().writeList(laterHeaders).write(head).asByteBuffer());
    return buffers;
  }

  /** Returns whether the blocks are linked by hashes to a head that {@code epoch} finalized. */
  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return head.isLinkedTo(listHeaders()) && head.verify(scheme, epoch);
  }

  /**
   * Like {@link #verify}, but a truncated segment need not reach its head. The caller must prove
   * that such a segment is final.
   */
  public boolean verifyIgnoringTruncation(SignatureScheme scheme, Epoch epoch) {
    return isTruncated()
        ? head.computeLastHash(listHeaders()).isPresent() && head.verify(scheme, epoch)
        : verify(scheme, epoch);
  }

  /**
   * Returns whether the headers end at their limit, below the head. Only a {@link SegmentVerifier}
   * can prove such a segment.
   */
  public boolean isTruncated() {
    return laterHeaders.size() == MAX_HEADER_COUNT
        && blocks.getFirst().header().height() + blocks.size() + MAX_HEADER_COUNT
            <= head.header().height();
  }

  /** Returns the headers of the blocks, and then the later ones. */
  public List<BlockHeader> listHeaders() {
    return Stream.concat(blocks.stream().map(Block::header), laterHeaders.stream()).toList();
  }

  /** Returns the head if it is at the height of {@code block}. */
  public Optional<Head> findHead(Block block) {
    return block.header().height() == head.header().height() ? Optional.of(head) : Optional.empty();
  }
}
