package coop.cirrane.consensus.ballotsigning;

import static coop.cirrane.consensus.ballotsigning.BallotSignerFixture.parseChoices;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.ballotsigning.BallotJournalRecord.FinalTime;
import coop.cirrane.consensus.ballotsigning.BallotJournalRecord.Resolution;
import coop.cirrane.consensus.ballotsigning.BallotJournalRecord.VerifiedEpoch;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.TestBlock;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class BallotCodecTest {
  private static final int MUTATION_COUNT = 400;

  private final Random random = new Random(1);
  private final BallotSignerFixture fixture = BallotSignerFixture.createFenced();
  private final TestBlock fenceBlock = fixture.head;
  private final TestBlock opening = fixture.addChild(fenceBlock, 100, 0);
  private final RangeChoices choices = parseChoices(7, "yn-a".repeat(20));

  private List<BallotRequest> createRequests() {
    List<Digest> path = opening.proveLeaf(0);
    return List.of(
        new BallotRequest.GetStatus(),
        new BallotRequest.AddHeader(opening.openBatch(1, 0).header()),
        new BallotRequest.SignRecord(opening.anchor(), choices, true),
        new BallotRequest.ReadChoices(opening.anchor(), 3, 90),
        new BallotRequest.Finalize(fixture.signHead(opening), opening.peaks()),
        new BallotRequest.AddFinalHeader(opening.listBranch().getFirst().header(), path),
        new BallotRequest.ConfirmFence(fenceBlock.block()),
        new BallotRequest.ImportChoices(opening.listBranch().getFirst().header(), 0, 0, path),
        new BallotRequest.CloseEpoch(fixture.createTransition(fixture.putKeys("next"))),
        new BallotRequest.SignUpgradeConsent(),
        new BallotRequest.SignFence(Digest.ZERO));
  }

  private <T extends Encodable> void checkCodec(
      Class<T> type, List<T> values, Function<ByteReader, T> read) {
    assertEquals(
        Set.of(type.getPermittedSubclasses()),
        Set.copyOf(Lists.transform(values, Object::getClass)));
    for (T value : values) {
      CodecAssertions.assertRoundTrip(value, read, random);
      CodecAssertions.assertMutationsAreRejectedOrCanonical(value, read, random, MUTATION_COUNT);
    }
  }

  @Test
  void requestsHaveOneEncoding() {
    checkCodec(BallotRequest.class, createRequests(), BallotRequest::read);
  }

  @Test
  void theSignerAnswersEveryRequestThatDecodes() {
    for (BallotRequest request : createRequests()) {
      Fuzzer.fuzzBinary(
          request.encode(),
          random,
          MUTATION_COUNT,
          input -> fixture.process(ByteReader.decode(input, BallotRequest::read)));
    }
  }

  @Test
  void resultsHaveOneEncoding() {
    checkCodec(
        BallotResult.class,
        List.of(
            BallotSignerFixture.DONE,
            fixture.sign(opening, 100, "y"),
            fixture.process(new BallotRequest.SignRecord(opening.anchor(), choices, true)),
            new BallotResult.Status(1, 2, Optional.of(opening.anchor()), List.of(3L, 4L)),
            new BallotResult.Contradiction(choices),
            new BallotResult.Choices(Optional.of(choices)),
            new BallotResult.Consent(fixture.network.getBlsSigner("key").sign(new byte[1])),
            new BallotResult.SignedFence(fixture.signFence())),
        BallotResult::read);
  }

  @Test
  void journalRecordsHaveOneEncoding() {
    checkCodec(
        BallotJournalRecord.class,
        List.of(
            new VerifiedEpoch(Digest.ZERO, fixture.epoch.snapshot(), 5),
            new BallotJournalRecord.Voter(4),
            new BallotJournalRecord.Choices(
                List.of(new ChainBlock(opening.anchor(), 0, 100)), choices),
            new Resolution(opening.block().hash(), true),
            new FinalTime(1, 2)),
        BallotJournalRecord::read);
  }

  @Test
  void refusesNumbersAndCountsOutOfRange() {
    Anchor anchor = opening.anchor();
    for (int count : new int[] {0, BallotRequest.ReadChoices.MAX_COUNT + 1}) {
      assertThrows(
          IllegalArgumentException.class, () -> new BallotRequest.ReadChoices(anchor, 0, count));
    }
    assertThrows(IllegalArgumentException.class, () -> new ChainBlock(anchor, -1, 0));
    assertThrows(IllegalArgumentException.class, () -> new FinalTime(0, -1));
  }
}
