package coop.cirrane.consensus.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.vote.Views;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactBlockTest {
  private static final int SEED_COUNT = 200;

  /** A random block, whose inputs are dealt at random among parts and the remainder. */
  private record Sample(SignedBlock signed, CompactBlock compact, List<List<Object>> parts) {
    static Sample create(Random random) {
      RandomValues values = new RandomValues(random);
      BlockBody body = values.nextBody();
      SignedBlock signed =
          new SignedBlock(Block.create(body, values::nextHeader), values.nextEd25519Signature());
      List<Object> inputs = StreamedInputs.listInputs(body);
      List<Object> shuffled = new ArrayList<>(inputs);
      Collections.shuffle(shuffled, random);
      int remainingCount = random.nextInt(inputs.size() + 1);
      BlockBody remainder = StreamedInputs.replaceInputs(body, shuffled.subList(0, remainingCount));
      List<Object> streamed = new ArrayList<>(shuffled.subList(remainingCount, inputs.size()));
      streamed.add(values.nextProposal()); // No block takes this one.
      List<List<Object>> parts =
          Lists.partition(streamed, random.nextInt(1, 4)).stream()
              .map(part -> StreamedInputs.replaceInputs(BlockBody.EMPTY, part).encode())
              .map(
                  payload -> StreamedInputs.listInputs(ByteReader.decode(payload, BlockBody::read)))
              .toList();
      List<Object> candidates = new ArrayList<>();
      parts.forEach(candidates::addAll);
      candidates.addAll(StreamedInputs.listInputs(remainder));
      return new Sample(
          signed,
          new CompactBlock(
              signed.block().header(),
              signed.signature(),
              IntStream.range(0, parts.size())
                  .mapToObj(index -> new PartId(signed.block().view(), index))
                  .toList(),
              remainder,
              ImmutableIntArray.copyOf(inputs.stream().mapToInt(candidates::indexOf))),
          parts);
    }
  }

  @Test
  void anyDivisionIntoPartsGivesTheSignedBytesBack() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Sample sample = Sample.create(new Random(seed));
      SignedBlock assembled = sample.compact.assemble(sample.parts).orElseThrow();
      assertArrayEquals(sample.signed.encode(), assembled.encode());
      assertEquals(sample.signed.block().getBody(), assembled.block().getBody());
      assertEquals(sample.signed.toClaim(), sample.compact.toClaim());
    }
  }

  @Test
  void aChangedIndexGivesNoBlock() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Sample sample = Sample.create(random);
      CompactBlock compact = sample.compact;
      int[] indexes = compact.inputIndexes().toArray();
      if (indexes.length > 0) {
        indexes[random.nextInt(indexes.length)] += random.nextInt(1, indexes.length + 3);
        CompactBlock changed =
            new CompactBlock(
                compact.header(),
                compact.signature(),
                compact.partIds(),
                compact.remainder(),
                ImmutableIntArray.copyOf(indexes));
        assertEquals(Optional.empty(), changed.assemble(sample.parts));
      }
    }
  }

  @Test
  void theEncodingRoundTripsAndRejectsNonCanonicalBytes() {
    for (long seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      CompactBlock compact = Sample.create(random).compact;
      CodecAssertions.assertRoundTrip(compact, CompactBlock::read, random);
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          compact, CompactBlock::read, random, 200);
    }
  }

  @Test
  void aPartIsUsableForAFewViewsOfItsWindow() {
    PartId id = new PartId(1, 0);
    assertFalse(id.isUsableAt(0));
    assertTrue(id.isUsableAt(PartId.LIFETIME_VIEW_COUNT));
    assertFalse(id.isUsableAt(PartId.LIFETIME_VIEW_COUNT + 1));
    assertFalse(new PartId(Views.getLastView(0), 0).isUsableAt(Views.getFirstView(1)));
    assertFalse(new PartId(1, PartId.COMPACT_BLOCK_INDEX).isUsableAt(1));
  }
}
