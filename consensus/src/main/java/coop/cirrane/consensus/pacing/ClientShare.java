package coop.cirrane.consensus.pacing;

/** The part of the recently opened proposals that this node's clients have submitted. */
public final class ClientShare {
  /** The counts cover about this many blocks. */
  private static final int BLOCK_COUNT = 32;

  /** Fewer proposals in those blocks show no load. */
  private static final int MIN_PROPOSAL_COUNT = 500;

  /** With 600 nodes, this multiple of the mean share is just over 1% of the proposals. */
  private static final int LARGE_SHARE_FACTOR = 8;

  private double ownCount;
  private double totalCount;

  public void onProposalAccepted() {
    ownCount++;
  }

  public void onCommitted(int proposalCount) {
    ownCount -= ownCount / BLOCK_COUNT;
    totalCount += proposalCount - totalCount / BLOCK_COUNT;
  }

  boolean isLarge(int nodeCount) {
    return totalCount >= MIN_PROPOSAL_COUNT
        && Math.min(ownCount, totalCount) * nodeCount > LARGE_SHARE_FACTOR * totalCount;
  }
}
