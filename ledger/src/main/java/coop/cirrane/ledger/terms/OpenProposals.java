package coop.cirrane.ledger.terms;

import java.util.BitSet;

/**
 * What the state keeps in memory about a batch's undecided proposals. Never modified.
 *
 * @param byteCount an upper bound on their encoded size
 * @param hasExtraWork whether {@link BatchTerms#getExtraWork} is above 0 for one of them
 */
public record OpenProposals(
    BitSet positions, int count, long firstDeadlineMs, int byteCount, boolean hasExtraWork) {
  public static final OpenProposals NONE =
      new OpenProposals(new BitSet(), 0, Long.MAX_VALUE, 0, false);

  public static OpenProposals create(BatchTerms terms, BitSet positions) {
    long firstDeadlineMs = Long.MAX_VALUE;
    int byteCount = 0;
    boolean hasExtraWork = false;
    for (int position = positions.nextSetBit(0);
        position >= 0;
        position = positions.nextSetBit(position + 1)) {
      firstDeadlineMs = Math.min(firstDeadlineMs, terms.getDeadlineMs(position));
      byteCount += terms.getByteCount(position);
      hasExtraWork = hasExtraWork || terms.getExtraWork(position) > 0;
    }
    return new OpenProposals(
        positions, positions.cardinality(), firstDeadlineMs, byteCount, hasExtraWork);
  }
}
