package coop.cirrane.core.api;

import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.RandomValues;
import java.util.List;
import java.util.Random;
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
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        new StreamFrame.SharedReceipts(
            List.of(1L, 2L),
            List.of(new StreamFrame.SharedBlock(5, values.nextBytes(50))),
            List.of(List.of(3L, 5L), List.of()),
            values.nextBytes(50)),
        StreamFrame::read,
        random,
        300);
  }
}
