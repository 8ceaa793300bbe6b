package coop.cirrane.core.api;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.receipt.ReceiptBundle;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamFrameTest {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void decodesOnlyCanonicalFrames(long seed) {
    Random random = new Random(seed);
    RandomValues values = new RandomValues(random);
    List<Digest> ids = values.nextList(0, 5, values::nextDigest);
    for (StreamFrame frame :
        List.of(
            new StreamFrame.Submit(
                values.nextCounter(), values.nextList(0, 3, values::nextProposal)),
            new StreamFrame.Subscribe(values.nextCounter(), ids),
            new StreamFrame.Unsubscribe(ids),
            new StreamFrame.Accepted(ids),
            new StreamFrame.Watch(ids),
            new StreamFrame.Decided(ids),
            new StreamFrame.Ping(),
            new StreamFrame.Pong(true, values.nextCounter()),
            new StreamFrame.Refused(ids, new ApiError(ErrorCode.OVERLOADED, values.nextText())))) {
      CodecAssertions.assertRoundTrip(frame, StreamFrame::read, random);
      CodecAssertions.assertMutationsAreRejectedOrCanonical(frame, StreamFrame::read, random, 300);
    }
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        new StreamFrame.Receipts(values.nextBytes(200)), StreamFrame::read, random, 300);
  }

  @Test
  void carriesTheAbridgedTransitionsOfAChainThatExceedsAFrame() {
    RandomValues values = new RandomValues(new Random(1));
    Head closingHead =
        Stream.generate(values::nextHead)
            .filter(head -> head.header().closesEpoch())
            .findFirst()
            .orElseThrow();
    SnapshotChange change = new SnapshotChange.SetWeight("n".repeat(64), 1);
    EpochTransition transition =
        new EpochTransition(closingHead, Collections.nCopies(8_000, change));
    List<EpochTransition> chain = Collections.nCopies(125, transition);
    assertTrue(new ByteWriter().writeList(chain).size() > ApiLimits.MAX_RESPONSE_BYTES);
    ByteWriter bundle = new ByteWriter();
    ReceiptBundle.writePrefix(bundle, TransitionPages.abridgeList(chain), closingHead, 0);
    byte[] frame = new StreamFrame.Receipts(bundle.toBytes()).encode();

    assertArrayEquals(frame, ByteReader.decode(frame, StreamFrame::read).encode());
  }
}
