package coop.cirrane.testbed.votes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import coop.cirrane.node.policy.rules.PolicyInput;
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
  /** Each member votes no with probability 0.05, if {@link DelayedPattern} lets it answer. */
  DELAYED("delayed/"),
  /** Every node votes no. */
  REJECT("reject/");

  private static final int BLOC_COUNT = 8;
  private static final ImmutableList<VotePattern> PATTERNS = ImmutableList.copyOf(values());

  private final String keyPrefix;

  VotePattern(String keyPrefix) {
    this.keyPrefix = keyPrefix;
  }

  /** A linear hash of a proposal's {@code id_hash}, which CEL can compute without overflow. */
  record Draw(long factor, long offset, long bound) {
    private static final long PRIME = Integer.MAX_VALUE;

    static Draw create(long seed, int percent) {
      var random = new SplittableRandom(seed);
      return new Draw(random.nextLong(1, PRIME), random.nextLong(PRIME), PRIME * percent / 100);
    }

    boolean isTrue(long proposalIdPrefix) {
      return (PolicyInput.computeIdHash(proposalIdPrefix) * factor + offset) % PRIME < bound;
    }

    String toCondition() {
      return "(id_hash * " + factor + " + " + offset + ") % " + PRIME + " < " + bound;
    }
  }

  /** The draws that make a node vote no. */
  public static final class Voter {
    final Draw nodeDraw;
    final Draw blocDraw;
    final Draw memberDraw;

    private Voter(long nodeSeed, long memberSeed) {
      nodeDraw = Draw.create(nodeSeed, 10);
      blocDraw = Draw.create(Math.floorMod(memberSeed, BLOC_COUNT), 10);
      memberDraw = Draw.create(memberSeed, 5);
    }

    public static Voter create(String nodeId, String memberId) {
      return new Voter(hashText(nodeId), hashText(memberId));
    }
  }

  static long hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).asLong();
  }

  public static VotePattern fromKey(String proposalKey) {
    return PATTERNS.stream()
        .filter(pattern -> proposalKey.startsWith(pattern.keyPrefix))
        .findFirst()
        .orElse(UNANIMOUS);
  }

  public String getKeyPrefix() {
    return keyPrefix;
  }

  /** Returns the ballot of {@code voter}, given the first 8 bytes of the proposal ID. */
  public boolean isYes(long proposalIdPrefix, Voter voter) {
    return switch (this) {
      case UNANIMOUS -> true;
      case BLOCS -> !voter.blocDraw.isTrue(proposalIdPrefix);
      case INDEPENDENT -> !voter.nodeDraw.isTrue(proposalIdPrefix);
      case DELAYED -> !voter.memberDraw.isTrue(proposalIdPrefix);
      case REJECT -> false;
    };
  }
}
