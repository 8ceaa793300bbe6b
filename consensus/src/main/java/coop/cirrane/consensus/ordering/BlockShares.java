package coop.cirrane.consensus.ordering;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.mempool.ProposalPool;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rates at which recent blocks took each member's proposals and this node's records. They tell
 * a backlog, in which each owner gets its share, from a leader that throttles one owner.
 */
final class BlockShares {
  /** Per second, less than an honest leader gives a backlog of one member, or of all records. */
  private static final int SATURATED_RATE = 500;

  /** An aggregate takes a leader as long as about this many single records. */
  private static final int RECORDS_PER_AGGREGATE = 20;

  private static final double AVERAGED_MS = 1_000;

  /** One member's rates per second. A cost is in the units of a block's shares. */
  private static final class MemberRates {
    double count;
    double cost;

    /** That of the proposals which this node has accepted. */
    double ownCost;
  }

  private final Map<String, MemberRates> ratesByMember = new HashMap<>();
  private final EpochContext context;
  private final Multiset<String> nodeMemberIds = HashMultiset.create();
  private double recordRate;
  private double ownRecordRate;
  private double recordCostRate;
  private long committedMs = ReplicaContext.NEVER_MS;

  BlockShares(EpochContext context) {
    this.context = context;
    context.epoch.snapshot().nodes().forEach(node -> nodeMemberIds.add(node.memberId()));
  }

  /** {@code ownProposals} are those of the block that this node had accepted. */
  void onCommitted(Block block, List<SignedProposal> ownProposals) {
    double decay = StrictMath.exp((committedMs - context.getNowMs()) / AVERAGED_MS);
    double increment = 1_000 / AVERAGED_MS;
    committedMs = context.getNowMs();
    for (MemberRates rates : ratesByMember.values()) {
      rates.count *= decay;
      rates.cost *= decay;
      rates.ownCost *= decay;
    }
    recordRate *= decay;
    ownRecordRate *= decay;
    recordCostRate *= decay;
    if (!block.hasParts() || context.selfIndex < 0) {
      return;
    }
    for (SignedProposal signed : block.listProposals()) {
      MemberRates rates = getRates(signed.proposal().memberId());
      rates.count += increment;
      rates.cost += increment * ProposalPool.computeShareCost(signed);
    }
    for (SignedProposal signed : ownProposals) {
      getRates(signed.proposal().memberId()).ownCost +=
          increment * ProposalPool.computeShareCost(signed);
    }
    for (RangeRecord record : block.listRecords()) {
      recordRate += increment;
      recordCostRate +=
          increment
              * (record.attestation() instanceof VoterAttestation.Aggregate
                  ? RECORDS_PER_AGGREGATE
                  : 1);
      ownRecordRate += isSignedBySelf(record) ? increment : 0;
    }
  }

  private MemberRates getRates(String memberId) {
    return ratesByMember.computeIfAbsent(memberId, _ -> new MemberRates());
  }

  boolean isSignedBySelf(RangeRecord record) {
    return switch (record.attestation()) {
      case VoterAttestation.Single single ->
          single.voterNumber() == context.epoch.snapshot().getVoterNumber(context.selfIndex);
      case VoterAttestation.Aggregate aggregate -> aggregate.signers().contains(context.selfIndex);
    };
  }

  /** Returns whether the member gets so many proposals, through any nodes, that some must wait. */
  boolean isFlooding(String memberId) {
    return getRates(memberId).count >= SATURATED_RATE;
  }

  /** Returns whether this node gets its part of what a leader gives a member that floods. */
  boolean hasFloodShare(String memberId) {
    return estimateMemberCost(memberId) >= SATURATED_RATE;
  }

  /**
   * Returns whether this node gets its part of the member's share of full blocks. An honest leader
   * fills half of a block by equal turns, so capping each member at a waiting member's rate leaves
   * at least half of the total. This requires a quarter.
   */
  boolean hasMemberShare(String memberId) {
    double memberCost = estimateMemberCost(memberId);
    double cappedCost = 0;
    double totalCost = 0;
    for (MemberRates rates : ratesByMember.values()) {
      cappedCost += Math.min(rates.cost, memberCost);
      totalCost += rates.cost;
    }
    return 4 * cappedCost > totalCost;
  }

  /**
   * Returns the member's rate, as far as this node has an equal part of it with its other nodes.
   */
  private double estimateMemberCost(String memberId) {
    MemberRates rates = getRates(memberId);
    return Math.min(rates.cost, rates.ownCost * Math.max(1, nodeMemberIds.count(memberId)));
  }

  /** Returns whether blocks hold so many records that the leader may lack the time for more. */
  boolean areRecordsSaturated() {
    return recordCostRate >= SATURATED_RATE;
  }

  /** Returns whether this node has at least a quarter of its weight's part of the records. */
  boolean hasRecordShare() {
    return 4 * ownRecordRate * context.epoch.snapshot().totalWeight()
        >= recordRate * context.getWeight(context.selfIndex);
  }
}
