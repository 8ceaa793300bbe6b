package coop.cirrane.ledger.page;

import java.util.BitSet;

/**
 * Says that a block records ballots on only some proposals of an old page. A voter can spread its
 * ballots on a page over thousands of blocks, of which a receipt needs one.
 *
 * @param positions those that gain a ballot; it must not be modified
 */
public record PartialVote(long firstNumber, BitSet positions) {
  /** A page is old after this many blocks, by when the peak's delayed ballots have long arrived. */
  public static final int MIN_AGE_BLOCK_COUNT = 256;
}
