package coop.cirrane.core.codec;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CoreCodecTest {
  private static final int SEED_COUNT = 100;
  private static final int MUTATIONS_PER_SEED = 100;

  record Codec<T extends Encodable>(
      String name, Function<RandomValues, T> generate, Function<ByteReader, T> read) {
    void assertProperties(long seed) {
      var random = new Random(seed);
      T value = generate.apply(new RandomValues(random));
      CodecAssertions.assertRoundTrip(value, read, random);
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          value, read, random, MUTATIONS_PER_SEED);
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static List<Codec<?>> listCodecs() {
    return List.of(
        new Codec<>("NodeSet", RandomValues::nextNodeSet, NodeSet::read),
        new Codec<>("Sheet", RandomValues::nextSheet, Sheet::read),
        new Codec<>("BatchBallots", RandomValues::nextBatchBallots, BatchBallots::read),
        new Codec<>("BallotProof", RandomValues::nextBallotProof, BallotProof::read),
        new Codec<>("LateBallots", RandomValues::nextLateBallots, LateBallots::read),
        new Codec<>("Certificate", RandomValues::nextCertificate, Certificate::read),
        new Codec<>("SignedProposal", RandomValues::nextProposal, SignedProposal::read),
        new Codec<>("Withdrawal", RandomValues::nextWithdrawal, Withdrawal::read),
        new Codec<>("Rejoin", RandomValues::nextRejoin, Rejoin::read),
        new Codec<>("Evidence", RandomValues::nextEvidence, Evidence::read),
        new Codec<>("Inclusion", RandomValues::nextInclusionEvidence, Evidence::read),
        new Codec<>("record Evidence", RandomValues::nextRecordEvidence, Evidence::read),
        new Codec<>("BlockBody", RandomValues::nextBody, BlockBody::read),
        new Codec<>("SignedBlock", RandomValues::nextSignedBlock, SignedBlock::read),
        new Codec<>("Head", RandomValues::nextHead, Head::read),
        new Codec<>("ChainSegment", RandomValues::nextSegment, ChainSegment::read),
        new Codec<>("Entry", RandomValues::nextEntry, Entry::read),
        new Codec<>("extended BlockHeader", RandomValues::nextExtendedHeader, BlockHeader::read),
        new Codec<>("counted Entry", RandomValues::nextCountedEntry, Entry::read),
        new Codec<>("conflict Entry", RandomValues::nextConflictEntry, Entry::read),
        new Codec<>("numbered Snapshot", RandomValues::nextNumberedSnapshot, Snapshot::read),
        new Codec<>("Snapshot", RandomValues::nextSnapshot, Snapshot::read),
        new Codec<>(
            "ProposalType",
            values -> values.nextElement(ProposalType.DEFAULTS),
            ProposalType::read),
        new Codec<>(
            "EpochView",
            values -> new EpochView(values.nextCounter(), values.nextCounter()),
            EpochView::read),
        new Codec<>(
            "EpochId",
            values -> new EpochId(values.nextDigest(), values.nextCounter(), values.nextDigest()),
            EpochId::read));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCodecs")
  void roundTripsAndAcceptsOnlyCanonicalEncodings(Codec<?> codec) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      codec.assertProperties(seed);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,00", "127,7f", "128,8001", "16384,808001", "2147483647,ffffffff07"})
  void encodesCountsAsMinimalLeb128(int count, String hex) {
    assertEquals(hex, HexFormat.of().formatHex(new ByteWriter().writeCount(count).toBytes()));
    assertEquals(count, decodeCount(hex));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "80", "8000", "ff00", "8080808008", "808080808001", "0100"})
  void rejectsMalformedCounts(String hex) {
    assertThrows(DecodingException.class, () -> decodeCount(hex));
  }

  @ParameterizedTest
  @ValueSource(strings = {"02c080", "03eda080", "01ff", "0261", "056161616161"})
  void rejectsMalformedOrOversizedStrings(String hex) {
    assertThrows(
        DecodingException.class,
        () -> ByteReader.decode(HexFormat.of().parseHex(hex), reader -> reader.readString(4)));
  }

  private static int decodeCount(String hex) {
    return ByteReader.decode(
        HexFormat.of().parseHex(hex), reader -> reader.readCount(Integer.MAX_VALUE));
  }
}
