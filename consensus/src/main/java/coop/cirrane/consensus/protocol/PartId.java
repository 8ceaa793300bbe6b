package coop.cirrane.consensus.protocol;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.vote.Views;

/**
 * Names a {@link BlockPart}.
 *
 * @param view the view of the block that the leader was preparing when it sent the part
 * @param index counts the parts of that view, or is {@link #COMPACT_BLOCK_INDEX}
 */
public record PartId(long view, int index) implements Encodable {
  /** The index of the part that holds the view's {@link CompactBlock}. All others are lower. */
  public static final int COMPACT_BLOCK_INDEX = 127;

  /**
   * The views, from its own on, whose blocks may refer to a part. A batch can wait for 4 blocks.
   */
  public static final int LIFETIME_VIEW_COUNT = 6;

  /** The parts that share their gateways and relays. A block waits for the slowest of those. */
  private static final int PARTS_PER_ROUTE = 12;

  public PartId {
    Views.checkView(view);
  }

  static PartId read(ByteReader reader) {
    return new PartId(reader.readLong(), reader.readCount(COMPACT_BLOCK_INDEX));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(view).writeCount(index);
  }

  public boolean isCompactBlock() {
    return index == COMPACT_BLOCK_INDEX;
  }

  /**
   * Returns the view whose gateways and relays forward this part: its own, and for the further
   * parts of a very large block the next ones of the window.
   */
  public long getRouteView() {
    long offset = isCompactBlock() ? 0 : index / PARTS_PER_ROUTE;
    return Views.getFirstView(Views.getWindow(view)) + (view + offset) % Views.WINDOW_LENGTH;
  }

  /** Returns whether the compact block of {@code blockView} may refer to this part. */
  public boolean isUsableAt(long blockView) {
    return !isCompactBlock()
        && Views.getWindow(view) == Views.getWindow(blockView)
        && view <= blockView
        && blockView - view < LIFETIME_VIEW_COUNT;
  }
}
