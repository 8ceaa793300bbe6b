package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.RandomValues;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SegmentFetchTest {
  @Test
  @Tag("known-issue")
  void knownIssueAShortSegmentDemotesNoNodeWithoutAVerifiedHeight() {
    RandomValues values = new RandomValues(new Random(1));
    Digest zero = Digest.ZERO;
    Block block =
        Block.create(
            values.nextBody(),
            bodyHash ->
                new BlockHeader(
                    0, zero, 1, 2, 0, zero, 0, 0, bodyHash, 0, zero, 0, zero, zero, zero, zero));
    ChainSegment segment = new ChainSegment(List.of(block), List.of(), values.nextHead());
    SegmentFetch fetch = new SegmentFetch(null, 2, null);

    assertTrue(fetch.createQuery(1_000).demotesNode().test(segment));
    assertFalse(fetch.createQuery(0).demotesNode().test(segment));
  }
}
