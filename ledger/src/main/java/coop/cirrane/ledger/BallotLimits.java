package coop.cirrane.ledger;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import java.util.List;

/**
 * The limits on ballots from rules version 2 on. They decide which blocks are valid, so all nodes
 * must agree. journal/ballot-sets.md derives them.
 */
public final class BallotLimits {
  /** Batches for which one block records ballots. */
  public static final int MAX_BATCHES_PER_BLOCK = 512;

  /** The sum of their {@link Batch#getLoad}, which bounds what one block reads and decides. */
  public static final int MAX_LOAD_PER_BLOCK = 65_536;

  /** The bytes of open proposals that count as much as one position. */
  public static final int PROPOSAL_BYTES_PER_LOAD = 512;

  /**
   * The sum of {@link #getExtraWork} over the proposals that one block's ballots decide. Before
   * rules version 3 it binds only honest leaders.
   */
  public static final int MAX_EXTRA_WORK_PER_BLOCK = 16_384;

  /**
   * What an honest leader accepts in one set before rules version 3. Earlier releases do not split
   * their sets by work, and a set cannot be recorded in part.
   */
  private static final int MAX_EXTRA_WORK_PER_VERSION_2_SET = 8 * MAX_EXTRA_WORK_PER_BLOCK;

  /** Lets every proposal fit into a block. Its size bounds the work beyond this. */
  private static final int MAX_EXTRA_WORK_PER_PROPOSAL = 4_096;

  /** A pairing, or the rebuilding of a snapshot, in plain changes. */
  private static final int GOVERNANCE_WORK = 16;

  /** The tokens of all signers. Half are shared equally, and half by weight. */
  public static final int TOKENS_PER_SECOND = 6_000;

  public static final int MIN_TOKEN_INTERVAL_MS = 10;

  /** A signer can record while it is at most this far ahead of its rate. */
  public static final long BURST_MS = 2_000;

  /** A record costs one token, and more for its bytes beyond this many per new ballot. */
  private static final int FREE_BYTES_PER_NEW_BALLOT = 8;

  private static final int BYTES_PER_TOKEN = 256;

  /** An honest set can turn out mostly redundant, which must not silence its signer for long. */
  public static final int MAX_TOKENS_PER_RECORD = 8;

  private BallotLimits() {}

  public static int getMaxExtraWorkPerSet(Epoch epoch) {
    return epoch.rulesVersion() < RulesVersion.THIRD
        ? MAX_EXTRA_WORK_PER_VERSION_2_SET
        : MAX_EXTRA_WORK_PER_BLOCK;
  }

  /** Returns what deciding a proposal costs beyond a single plain change, in plain changes. */
  public static int getExtraWork(List<String> types, int changeCount) {
    int work = changeCount - 1;
    for (int index = 0; index < types.size(); index++) {
      String type = types.get(index);
      work += ProposalType.isGovernance(type, RulesVersion.THIRD) ? GOVERNANCE_WORK : 0;
      work += type.equals(ProposalType.MEMBERSHIP_CHANGE) ? GOVERNANCE_WORK * changeCount : 0;
    }
    return Math.min(work, MAX_EXTRA_WORK_PER_PROPOSAL);
  }

  /** Returns the time in which a node earns one token. */
  public static int getTokenIntervalMs(Snapshot snapshot, int nodeIndex) {
    return getTokenIntervalMs(snapshot, nodeIndex, TOKENS_PER_SECOND);
  }

  /** {@code tokensPerSecond} is the rate of all nodes together. */
  public static int getTokenIntervalMs(Snapshot snapshot, int nodeIndex, int tokensPerSecond) {
    long totalWeight = snapshot.totalWeight();
    long nodeCount = snapshot.nodeCount();
    return (int)
        Math.max(
            MIN_TOKEN_INTERVAL_MS,
            Math.ceilDiv(
                2_000 * nodeCount * totalWeight,
                tokensPerSecond * (totalWeight + nodeCount * snapshot.getWeight(nodeIndex))));
  }

  /** Returns the tokens for a record whose choices take {@code byteCount} bytes. */
  public static int getTokenCount(int byteCount, long newBallotCount) {
    long excessByteCount = Math.max(0, byteCount - FREE_BYTES_PER_NEW_BALLOT * newBallotCount);
    return (int) Math.min(MAX_TOKENS_PER_RECORD, 1 + excessByteCount / BYTES_PER_TOKEN);
  }
}
