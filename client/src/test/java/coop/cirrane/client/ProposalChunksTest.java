package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalChunksTest {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void keepsTheOrderAndBothLimits(long seed) {
    RandomValues values = new RandomValues(new Random(seed));
    List<SignedProposal> proposals = values.nextList(2_500, 3_000, values::nextProposal);
    for (int maxByteCount : new int[] {60_000, Integer.MAX_VALUE}) {
      List<List<SignedProposal>> chunks = ProposalChunks.split(proposals, maxByteCount);
      assertEquals(proposals, chunks.stream().flatMap(List::stream).toList());
      for (List<SignedProposal> chunk : chunks) {
        assertTrue(chunk.size() <= ApiLimits.MAX_ITEMS_PER_REQUEST);
        assertTrue(
            chunk.stream().mapToInt(proposal -> proposal.encode().length).sum() <= maxByteCount);
      }
    }
  }
}
