package coop.cirrane.testbed.votes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VotePatternTest {
  private static final int PROPOSAL_COUNT = 20_000;

  private static BitSet drawNoVotes(VotePattern pattern, String nodeId, String memberId) {
    var voter = VotePattern.Voter.create(nodeId, memberId);
    var random = new SplittableRandom(1);
    BitSet noVotes = new BitSet();
    for (int index = 0; index < PROPOSAL_COUNT; index++) {
      noVotes.set(index, !pattern.isYes(random.nextLong(), voter));
    }
    return noVotes;
  }

  @Test
  void keyPrefixSelectsThePattern() {
    for (VotePattern pattern : VotePattern.values()) {
      assertEquals(pattern, VotePattern.fromKey(pattern.getKeyPrefix() + "7"));
    }
    assertEquals(VotePattern.UNANIMOUS, VotePattern.fromKey("north/reject/7"));
    assertEquals(0, drawNoVotes(VotePattern.UNANIMOUS, "a", "m").cardinality());
    assertEquals(PROPOSAL_COUNT, drawNoVotes(VotePattern.REJECT, "a", "m").cardinality());
  }

  @Test
  void nodesOfOneMemberVoteNoIndependentlyOnATenth() {
    BitSet noVotes = drawNoVotes(VotePattern.INDEPENDENT, "a", "m");
    assertEquals(0.1, (double) noVotes.cardinality() / PROPOSAL_COUNT, 0.01);
    noVotes.and(drawNoVotes(VotePattern.INDEPENDENT, "b", "m"));
    assertEquals(0.01, (double) noVotes.cardinality() / PROPOSAL_COUNT, 0.003);
  }

  @Test
  void membersFallIntoEightBlocsThatVoteNoOnATenth() {
    assertEquals(
        drawNoVotes(VotePattern.BLOCS, "a", "m"), drawNoVotes(VotePattern.BLOCS, "b", "m"));
    Set<BitSet> blocs =
        IntStream.range(0, 140)
            .mapToObj(index -> drawNoVotes(VotePattern.BLOCS, "a", "member-" + index))
            .collect(Collectors.toSet());
    assertEquals(8, blocs.size());
    blocs.forEach(
        noVotes -> assertEquals(0.1, (double) noVotes.cardinality() / PROPOSAL_COUNT, 0.01));
  }
}
