package coop.cirrane.core.ballot;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.merkle.MerkleTree;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BallotSetTest {
  @Test
  void sparseChoicesHoldTheBallotsOfTheirVectorInAboutTwoBytesEach() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      ChoiceVector vector = new RandomValues(random).nextSparseVector();
      SparseChoices choices = SparseChoices.of(vector);
      assertEquals(vector, choices.toVector(vector.size()));
      assertEquals(vector.countBallots(), choices.countBallots());
      for (int position = 0; position < vector.size(); position += 1 + position / 64) {
        assertEquals(vector.get(position), choices.get(position));
      }
      assertEquals(Choice.BLANK, choices.get(choices.getEndPosition()));
      assertTrue(choices.getByteCount() <= 2 + 2 * choices.countBallots());
      assertEquals(
          choices.getEndPosition(),
          ByteReader.decode(choices.encode(), SparseChoices::read).getEndPosition());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0100", // A listed blank.
        "000000", // An empty range.
        "00000155", // Bits past the end of the range.
        "0000035500", // Three ballots are not dense.
        "0401010101", // Four adjacent ballots are.
        "02fd7f01", // Position 4,096.
        "0000085455" // A range that starts with a blank.
      })
  void refusesChoicesThatAreNotCanonical(String hex) {
    assertThrows(
        DecodingException.class,
        () -> ByteReader.decode(HexFormat.of().parseHex(hex), SparseChoices::read));
  }

  @Test
  void everyLeafProofYieldsTheMessageOfItsSet() {
    RandomValues values = new RandomValues(new Random(2));
    EpochId epochId = new EpochId(values.nextDigest(), 1, values.nextDigest());
    for (int leafCount : new int[] {1, 2, 3, 5, 6, 7, 53, BallotSet.MAX_LEAF_COUNT}) {
      BallotSet set = createSet(values, leafCount, 1);
      MerkleTree tree = set.buildTree();
      for (int index = 0; index < leafCount; index++) {
        Digest openingHash = set.leaves().get(index).openingHash();
        assertEquals(index, set.findLeafIndex(openingHash));
        assertArrayEquals(
            BallotSet.toSignedBytes(epochId, set.leaves()),
            set.proveLeaf(index, tree).toSignedBytes(epochId, openingHash));
      }
      assertEquals(-1, set.findLeafIndex(values.nextDigest()));
    }
  }

  @Test
  void refusesSetsBeyondTheLimitsAndRepeatedBatches() {
    RandomValues values = new RandomValues(new Random(3));
    assertThrows(
        IllegalArgumentException.class, () -> createSet(values, BallotSet.MAX_LEAF_COUNT + 1, 1));
    // A full range of 4,080 ballots takes 1,024 bytes.
    BallotSet largest = createSet(values, 8, 4_080);
    assertThrows(IllegalArgumentException.class, () -> createSet(values, 8, 4_081));
    BallotLeaf leaf = largest.leaves().getFirst();
    assertThrows(
        IllegalArgumentException.class,
        () -> new BallotSet(0, List.of(leaf, leaf), largest.signature()));
  }

  private static BallotSet createSet(RandomValues values, int leafCount, int ballotCount) {
    SparseChoices choices = SparseChoices.of(ChoiceVector.create(ballotCount, _ -> Choice.YES));
    return new BallotSet(
        0,
        values.nextList(leafCount, leafCount, values::nextDigest).stream()
            .sorted()
            .map(openingHash -> new BallotLeaf(openingHash, choices))
            .toList(),
        values.nextEd25519Signature());
  }

  @Test
  void rangeOperationsMatchTheBallotList() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2_000; round++) {
      int size = 1 + random.nextInt(70);
      int firstPosition = random.nextInt(size);
      int endPosition = firstPosition + 1 + random.nextInt(size - firstPosition);
      int firstOrdinal = random.nextInt(2);
      ChoiceVector vector =
          ChoiceVector.create(
              size,
              position ->
                  position < firstPosition || position >= endPosition
                      ? Choice.BLANK
                      : Choice.values()[
                          random.nextInt(position == firstPosition ? 1 : firstOrdinal, 4)]);
      ChoiceVector other = ChoiceVector.create(size, _ -> Choice.values()[random.nextInt(4)]);
      SparseChoices choices = SparseChoices.of(vector);
      int[] positions =
          IntStream.range(0, size).filter(index -> vector.get(index) != Choice.BLANK).toArray();

      assertEquals(vector, choices.toVector(size));
      assertArrayEquals(positions, choices.listPositions().stream().toArray());
      assertEquals(
          IntStream.of(positions).filter(index -> other.get(index) == Choice.BLANK).count(),
          choices.countNewBallots(other));
      assertTrue(choices.isPartOf(vector.fillBlanks(other)));
      assertEquals(
          IntStream.of(positions).allMatch(index -> other.get(index) == vector.get(index)),
          choices.isPartOf(other));
    }
  }
}
