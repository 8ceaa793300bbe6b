package coop.cirrane.ledger.page;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.tally.ColumnHasher;
import java.util.BitSet;
import java.util.function.IntFunction;

/** The ballots of a page under one snapshot. */
public final class WeighedColumns {
  private final PageLayout layout;
  private final PageTally tally;

  WeighedColumns(PageLayout layout, PageTally tally) {
    this.layout = layout;
    this.tally = tally;
  }

  /** Requires a choice that is not blank. */
  public long getWeight(int position, Choice choice) {
    return tally.getWeight(layout.getColumn(position), choice);
  }

  /** Maps each of {@code positions} to its {@code ballots_hash}, until {@code hasher} is reused. */
  public IntFunction<Digest> hashColumns(BitSet positions, ColumnHasher hasher) {
    BitSet columns = new BitSet();
    positions.stream().forEach(position -> columns.set(layout.getColumn(position)));
    tally.resetHasher(hasher, columns);
    return position -> hasher.apply(layout.getColumn(position));
  }
}
