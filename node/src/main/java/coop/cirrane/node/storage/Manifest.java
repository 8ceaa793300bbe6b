package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import java.util.Optional;

/**
 * The extent of the stored chain. The node holds the blocks after {@code pruned} up to {@code
 * tipHeight}, except those of the gap.
 *
 * @param pruned the last block that retention removed
 * @param gap the blocks that a checkpoint skipped and that are not backfilled yet
 */
record Manifest(
    Digest ledgerId, Position tip, Optional<Head> latestHead, Position pruned, Optional<Gap> gap)
    implements Encodable {
  /** Each version has further kinds of rows, and reads an earlier index as it is. */
  static final int FORMAT_VERSION = 4;

  /** A block's height and the ledger size after it. */
  record Position(long height, long ledgerSize) implements Encodable {
    static final Position GENESIS = new Position(0, 0);

    static Position of(BlockHeader header) {
      return new Position(header.height(), header.ledgerSize());
    }

    static Position read(ByteReader reader) {
      return new Position(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(height).writeLong(ledgerSize);
    }
  }

  /** The blocks after {@code contiguous} up to and including {@code checkpoint}. */
  record Gap(Position contiguous, Position checkpoint) implements Encodable {
    @Override
    public void write(ByteWriter writer) {
      writer.write(contiguous).write(checkpoint);
    }
  }

  static Manifest createEmpty(Digest ledgerId) {
    return new Manifest(
        ledgerId, Position.GENESIS, Optional.empty(), Position.GENESIS, Optional.empty());
  }

  static Manifest read(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(
        version >= 1 && version <= FORMAT_VERSION,
        "index version must be in 1..%s, got %s",
        FORMAT_VERSION,
        version);
    return new Manifest(
        Digest.read(reader),
        Position.read(reader),
        reader.readOptional(Head::read),
        Position.read(reader),
        reader.readOptional(_ -> new Gap(Position.read(reader), Position.read(reader))));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .write(ledgerId)
        .write(tip)
        .writeOptional(latestHead)
        .write(pruned)
        .writeOptional(gap);
  }

  Manifest withTip(BlockHeader header, Optional<Head> head) {
    return new Manifest(ledgerId, Position.of(header), head.or(() -> latestHead), pruned, gap);
  }

  /** An empty gap is dropped. */
  Manifest withGap(Position contiguous, Position checkpoint) {
    return new Manifest(
        ledgerId,
        tip,
        latestHead,
        pruned,
        Optional.of(new Gap(contiguous, checkpoint))
            .filter(_ -> contiguous.height() < checkpoint.height()));
  }

  Manifest withPruned(Position position) {
    return new Manifest(ledgerId, tip, latestHead, position, gap);
  }

  Position getContiguous() {
    return gap.map(Gap::contiguous).orElse(tip);
  }

  /** Returns the position after which every block is held. */
  Position getLastMissing() {
    return gap.map(Gap::checkpoint).orElse(pruned);
  }

  boolean holdsBlock(long height) {
    return height > pruned.height()
        && height <= tip.height()
        && (height <= getContiguous().height() || height > getLastMissing().height());
  }

  /** Returns whether all entries in [{@code fromIndex}, {@code toIndex}) are held. */
  boolean holdsEntries(long fromIndex, long toIndex) {
    return fromIndex >= pruned.ledgerSize()
        && (toIndex <= getContiguous().ledgerSize() || fromIndex >= getLastMissing().ledgerSize());
  }
}
