package coop.cirrane.core.range;

import static coop.cirrane.core.codec.CodecAssertions.assertMutationsAreRejectedOrCanonical;
import static coop.cirrane.core.codec.CodecAssertions.assertRoundTrip;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.codec.RandomValues;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeFormatsTest {
  @Property(tries = 300, seed = "1")
  void choicesAgreeWithAMap(@ForAll Random random) {
    RandomRanges ranges = new RandomRanges(random);
    long firstNumber = random.nextLong(1L << 50);
    SortedMap<Long, Choice> expected = ranges.nextChoiceMap(firstNumber);
    SortedMap<Long, Choice> other = ranges.nextChoiceMap(firstNumber + random.nextInt(300));
    RangeChoices choices = RangeChoices.of(expected);

    assertEquals(expected, choices.toMap());
    assertEquals(expected.size(), choices.countBallots());
    assertEquals(expected.firstKey(), choices.firstNumber());
    assertEquals(expected.lastKey(), choices.lastNumber());
    for (long number = Math.max(0, firstNumber - 40); number < firstNumber + 500; number++) {
      assertEquals(expected.getOrDefault(number, Choice.BLANK), choices.get(number));
    }
    assertEquals(
        expected.keySet().stream()
            .filter(
                number -> other.containsKey(number) && other.get(number) != expected.get(number))
            .mapToLong(Long::longValue)
            .findFirst(),
        choices.findConflict(RangeChoices.of(other)));
  }

  @Property(tries = 50, seed = "7")
  void releasedWordsAreDecodedAgain(@ForAll Random random) {
    SortedMap<Long, Choice> expected =
        new RandomRanges(random).nextChoiceMap(random.nextLong(1L << 50));
    RangeChoices choices = RangeChoices.of(expected);

    choices.releaseWords();
    assertEquals(RangeChoices.of(expected), choices);
    assertEquals(expected.firstKey(), choices.firstNumber());
    assertEquals(expected.lastKey(), choices.lastNumber());
    assertEquals(expected.get(expected.lastKey()), choices.get(expected.lastKey()));
    choices.releaseWords();
    assertEquals(expected, choices.toMap());
  }

  @Property(tries = 100, seed = "2")
  void eachValueHasOneEncoding(@ForAll Random random) {
    RandomRanges ranges = new RandomRanges(random);
    assertRoundTrip(ranges.nextRecord(), RangeRecord::read, random);
    assertRoundTrip(ranges.nextPart(), BodyPart::read, random);
    assertMutationsAreRejectedOrCanonical(ranges.nextPart(), BodyPart::read, random, 100);
    // A decoded value keeps its bytes, so only a rebuilt one shows a second encoding.
    Fuzzer.fuzzBinary(
        RangeChoices.of(ranges.nextChoiceMap(0).headMap(150L)).encode(),
        random,
        200,
        input ->
            assertArrayEquals(
                input,
                RangeChoices.of(ByteReader.decode(input, RangeChoices::read).toMap()).encode()));
  }

  @Test
  void encodesTheThreeFormsOfAWord() {
    Map<Long, Choice> choices = new TreeMap<>(Map.of(33L, Choice.NO, 63L, Choice.ABSTAIN));
    for (long number = 96; number < 128; number++) {
      choices.put(number, number == 100 ? Choice.NO : Choice.YES);
    }
    for (long number = 128; number < 136; number++) {
      choices.put(number, Choice.NO);
    }
    assertEquals(
        "0000000000000001" + "03" + "02067f" + "1912" + "00aaaa000000000000",
        HexFormat.of().formatHex(RangeChoices.of(choices).encode()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "000000000000000000", // No word.
        "0000000000000000011101", // A gap before the first word.
        "0000000000000000010100", // A blank as a ballot.
        "000000000000000001020501", // Descending numbers.
        "0000000000000000010901", // A yes as an exception to yes.
        "000000000000000001000100000000000000", // One ballot in the dense form.
        "000000000000000001005555555555555555", // Only yes in the dense form.
        "ffffffffffffffff0108", // A negative number.
        "0000ffffffffffff020808" // A number above 2^53.
      })
  void refusesASecondEncodingAndNumbersOutOfRange(String hex) {
    assertThrows(
        DecodingException.class,
        () -> ByteReader.decode(HexFormat.of().parseHex(hex), RangeChoices::read));
  }

  @ParameterizedTest
  @ValueSource(longs = {ChoiceWords.ALL_MARKS, -1})
  void aBuilderStopsAtTheLimits(long word) {
    RangeChoices.Builder builder = new RangeChoices.Builder();
    int wordCount = 0;
    while (builder.tryAddWord(wordCount, word)) {
      wordCount++;
    }
    RangeChoices choices = builder.build();
    assertEquals(wordCount, choices.wordCount());
    assertTrue(
        wordCount == RangeChoices.MAX_WORD_COUNT
            || choices.byteCount() + 9 > RangeChoices.MAX_BYTES);
  }

  @Test
  void aRecordSpansAtMostTheStatedWords() {
    RangeChoices.Builder builder = new RangeChoices.Builder();
    assertTrue(builder.tryAddWord(5, 1));
    assertFalse(builder.tryAddWord(6L + RangeChoices.MAX_WORD_SPAN, 1));
    assertTrue(builder.tryAddWord(5L + RangeChoices.MAX_WORD_SPAN, 1));
    assertEquals(32 * (5L + RangeChoices.MAX_WORD_SPAN), builder.build().lastNumber());
  }

  @Property(tries = 50, seed = "3")
  void aBlockCommitsToItsPartsInOrder(@ForAll Random random) {
    RandomValues values = new RandomValues(random);
    List<BodyPart> parts = values.nextList(2, 5, new RandomRanges(random)::nextPart);
    Block block = Block.create(parts, values::nextHeader);

    assertEquals(parts, ByteReader.decode(block.encode(), Block::read).getParts());
    assertEquals(block.listRecords(), block.withoutDecodedBody().listRecords());
    assertNotEquals(
        block.header().bodyHash(),
        Block.create(parts.reversed(), values::nextHeader).header().bodyHash());
    assertThrows(DecodingException.class, block::getBody);
    Fuzzer.fuzzBinary(
        PartsBody.encode(parts),
        random,
        100,
        input -> assertArrayEquals(input, PartsBody.encode(PartsBody.decode(input))));
  }

  @Test
  void aBodyHasAtMostTheStatedParts() {
    RandomRanges ranges = new RandomRanges(new Random(4));
    BodyPart part = new BodyPart.Fences(List.of(ranges.nextFence()));
    List<BodyPart> parts = Collections.nCopies(PartsBody.MAX_PART_COUNT, part);

    assertEquals(parts, PartsBody.decode(PartsBody.encode(parts)));
    byte[] oversized = PartsBody.encode(Collections.nCopies(PartsBody.MAX_PART_COUNT + 1, part));
    assertThrows(DecodingException.class, () -> PartsBody.decode(oversized));
    assertTrue(
        Block.create(List.of(), new RandomValues(ranges.random())::nextHeader)
            .header()
            .hasEmptyBody());
  }
}
