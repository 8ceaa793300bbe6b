package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.mempool.ProposalPool;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.HashMap;
import java.util.Map;

/**
 * The rates at which recent blocks took each member's proposals and this node's records. They tell
 * a backlog, in which each owner gets its share, from a leader that throttles one owner.
 */
public final class BlockShares {
  /** Per second, less than an honest leader gives a backlog of one member, or of all records. */
  private static final int SATURATED_RATE = 500;

  private static final double AVERAGED_MS = 1_000;

  /** The rates are per second. Those of proposals are in units of their share cost. */
  private final Map<String, Double> ratesByMember = new HashMap<>();

  private final EpochContext context;
  private double recordRate;
  private double ownRecordRate;
  private long committedMs = ReplicaContext.NEVER_MS;

  public BlockShares(EpochContext context) {
    this.context = context;
  }

  public void onCommitted(Block block) {
    double decay = StrictMath.exp((committedMs - context.getNowMs()) / AVERAGED_MS);
    double increment = 1_000 / AVERAGED_MS;
    committedMs = context.getNowMs();
    ratesByMember.replaceAll((_, rate) -> rate * decay);
    recordRate *= decay;
    ownRecordRate *= decay;
    if (!block.hasParts() || context.selfIndex < 0) {
      return;
    }
    for (SignedProposal signed : block.listProposals()) {
      ratesByMember.merge(
          signed.proposal().memberId(),
          increment * ProposalPool.computeShareCost(signed),
          Double::sum);
    }
    for (RangeRecord record : block.listRecords()) {
      recordRate += increment;
      ownRecordRate += isSignedBySelf(record) ? increment : 0;
    }
  }

  public boolean isSignedBySelf(RangeRecord record) {
    return switch (record.attestation()) {
      case VoterAttestation.Single single ->
          single.voterNumber() == context.epoch.snapshot().getVoterNumber(context.selfIndex);
      case VoterAttestation.Aggregate aggregate -> aggregate.signers().contains(context.selfIndex);
    };
  }

  /** Returns whether the member gets so much that only its own load can make it wait. */
  public boolean isFlooding(String memberId) {
    return ratesByMember.getOrDefault(memberId, 0.0) >= SATURATED_RATE;
  }

  /**
   * Returns whether the member gets its part of full blocks. An honest leader fills half of a block
   * by equal turns, so capping each member at a waiting member's rate leaves at least half of the
   * total. This requires a quarter.
   */
  public boolean hasMemberShare(String memberId) {
    double memberRate = ratesByMember.getOrDefault(memberId, 0.0);
    double cappedRate = 0;
    double totalRate = 0;
    for (double rate : ratesByMember.values()) {
      cappedRate += Math.min(rate, memberRate);
      totalRate += rate;
    }
    return 4 * cappedRate > totalRate;
  }

  /** Returns whether blocks hold so many records that the leader may lack the time for more. */
  public boolean areRecordsSaturated() {
    return recordRate >= SATURATED_RATE;
  }

  /** Returns whether this node has at least a quarter of its weight's part of the records. */
  public boolean hasRecordShare() {
    return 4 * ownRecordRate * context.epoch.snapshot().totalWeight()
        >= recordRate * context.getWeight(context.selfIndex);
  }
}
