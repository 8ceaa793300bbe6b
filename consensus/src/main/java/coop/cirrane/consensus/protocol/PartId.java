package coop.cirrane.consensus.protocol;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.vote.Views;

/**
 * Names a {@link BlockPart}.
 *
 * @param view the view of the block that the leader was preparing when it sent the part
 * @param index counts the parts of that view, or is {@link #OUTLINE_INDEX}
 */
public record PartId(long view, int index) implements Encodable {
  /** The index of the part that holds the view's {@link BlockOutline}. All others are lower. */
  public static final int OUTLINE_INDEX = 127;

  /** The parts that share their gateways and relays. A block waits for the slowest of those. */
  private static final int PARTS_PER_ROUTE = 12;

  public PartId {
    Views.checkView(view);
  }

  static PartId read(ByteReader reader) {
    return new PartId(reader.readLong(), reader.readCount(OUTLINE_INDEX));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(view).writeCount(index);
  }

  public boolean isOutline() {
    return index == OUTLINE_INDEX;
  }

  /**
   * Returns the view whose gateways and relays forward this part: its own, and for the further
   * parts of a very large block the next ones of the window.
   */
  public long getRouteView() {
    long offset = isOutline() ? 0 : index / PARTS_PER_ROUTE;
    return Views.getFirstView(Views.getWindow(view)) + (view + offset) % Views.WINDOW_LENGTH;
  }
}
