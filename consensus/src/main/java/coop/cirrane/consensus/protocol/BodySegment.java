package coop.cirrane.consensus.protocol;

import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import java.util.List;

/**
 * Consecutive parts of a body that is still being built: the payload of a {@link BlockPart} from
 * rules version 4 on. It names what a follower needs to execute them.
 *
 * @param firstIndex the {@link PartId#index} of the body's first segment. A leader that abandons a
 *     body starts the next one of the view at an unused index
 */
public record BodySegment(Digest parentHash, long timestampMs, int firstIndex, List<BodyPart> parts)
    implements Encodable {
  public BodySegment {
    parts = List.copyOf(parts);
  }

  public static BodySegment read(ByteReader reader) {
    return new BodySegment(
        Digest.read(reader),
        reader.readLong(),
        reader.readCount(PartId.OUTLINE_INDEX - 1),
        reader.readList(PartsBody.MAX_PART_COUNT, BodyPart::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(parentHash).writeLong(timestampMs).writeCount(firstIndex).writeList(parts);
  }
}
