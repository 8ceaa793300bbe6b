package coop.cirrane.node.policy;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/**
 * The vote patterns of a devnet. The prefix of a proposal's key selects one, so a running network
 * serves all of them, and anyone can compute every node's ballot from the proposal ID.
 */
public enum VotePattern {
  /** Every node votes yes. It applies to every key without one of the other prefixes. */
  UNANIMOUS("unanimous/"),
  /** Members fall into 8 blocs, and each bloc votes no with probability 0.1. */
  BLOCS("blocs/"),
  /** Each node votes no with probability 0.1. */
  INDEPENDENT("independent/"),
  /** Every node votes no. */
  REJECT("reject/");

  private static final int BLOC_COUNT = 8;
  private static final long NO_PROBABILITY_BOUND = Long.MAX_VALUE / 10;
  private static final ImmutableList<VotePattern> PATTERNS = ImmutableList.copyOf(values());

  private final String keyPrefix;

  VotePattern(String keyPrefix) {
    this.keyPrefix = keyPrefix;
  }

  /** The inputs of a node's pseudorandom ballots. */
  public record Voter(long nodeSeed, long blocSeed) {
    public static Voter create(String nodeId, String memberId) {
      return new Voter(
          hashText(nodeId), mixBits(Math.floorMod(hashText(memberId), BLOC_COUNT) + 1));
    }

    private static long hashText(String text) {
      return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).asLong();
    }
  }

  public static VotePattern fromKey(String proposalKey) {
    for (int index = 0; index < PATTERNS.size(); index++) {
      if (proposalKey.startsWith(PATTERNS.get(index).keyPrefix)) {
        return PATTERNS.get(index);
      }
    }
    return UNANIMOUS;
  }

  public String getKeyPrefix() {
    return keyPrefix;
  }

  /** Returns the ballot of {@code voter}, given the first 8 bytes of the proposal ID. */
  public boolean isYes(long proposalIdPrefix, Voter voter) {
    return switch (this) {
      case UNANIMOUS -> true;
      case BLOCS -> drawYes(proposalIdPrefix, voter.blocSeed());
      case INDEPENDENT -> drawYes(proposalIdPrefix, voter.nodeSeed());
      case REJECT -> false;
    };
  }

  private static boolean drawYes(long proposalIdPrefix, long seed) {
    return mixBits(proposalIdPrefix ^ seed) >>> 1 >= NO_PROBABILITY_BOUND;
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
