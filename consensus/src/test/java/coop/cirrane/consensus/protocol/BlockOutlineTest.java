package coop.cirrane.consensus.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.range.RandomRanges;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockOutlineTest {
  private final Random random = new Random(1);
  private final RandomValues values = new RandomValues(random);
  private final RandomRanges ranges = new RandomRanges(random);

  private BodySegment createSegment(List<BodyPart> parts) {
    return new BodySegment(values.nextDigest(), values.nextCounter(), 3, parts);
  }

  /** The outline holds the last of {@code parts}. */
  private BlockOutline createOutline(List<BodyPart> parts) {
    Block block = Block.create(parts, values::nextHeader);
    return new BlockOutline(
        block.header(), values.nextEd25519Signature(), 3, 5, List.of(parts.getLast()));
  }

  @Test
  void segmentsAndOutlinesRoundTripAndRejectNonCanonicalBytes() {
    for (int count = 0; count < 50; count++) {
      List<BodyPart> parts = values.nextList(1, 3, ranges::nextPart);
      CodecAssertions.assertRoundTrip(createSegment(parts), BodySegment::read, random);
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          createSegment(parts), BodySegment::read, random, 40);
      CodecAssertions.assertRoundTrip(createOutline(parts), BlockOutline::read, random);
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          createOutline(parts), BlockOutline::read, random, 40);
    }
  }

  @Test
  void assemblesOnlyTheBodyThatTheHeaderNames() {
    List<BodyPart> parts = Stream.generate(ranges::nextPart).limit(4).toList();
    BlockOutline outline = createOutline(parts);
    List<BodySegment> segments =
        List.of(createSegment(parts.subList(0, 2)), createSegment(parts.subList(2, 3)));

    assertEquals(parts, outline.assemble(segments).orElseThrow().block().getParts());
    assertEquals(Optional.empty(), outline.assemble(segments.reversed()));
  }

  @Test
  void refusesMorePartsOrBytesThanABodyHolds() {
    BodyPart small = new BodyPart.Fences(List.of(ranges.nextFence()));
    BodySegment manyParts = createSegment(Collections.nCopies(PartsBody.MAX_PART_COUNT, small));
    assertEquals(Optional.empty(), createOutline(List.of(small)).assemble(List.of(manyParts)));

    BodyPart large =
        new BodyPart.Fences(Collections.nCopies(Limits.MAX_NODE_COUNT, ranges.nextFence()));
    List<BodyPart> parts = Collections.nCopies(17, large);
    assertEquals(
        Optional.empty(),
        createOutline(parts).assemble(List.of(createSegment(parts.subList(0, 16)))));
  }
}
