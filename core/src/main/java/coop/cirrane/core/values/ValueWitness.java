package coop.cirrane.core.values;

import java.util.List;

/**
 * What proves the answer to a query under one header.
 *
 * @param leaves those of the answer, and the neighbors that bound it, in order
 * @param history for a history query, its entries, highest version first; else empty
 */
public record ValueWitness(RangePath path, List<KeyLeaf> leaves, List<VersionEntry> history) {
  public static final int MAX_LEAF_COUNT = ValueQuery.MAX_LIMIT + 2;

  public ValueWitness {
    leaves = List.copyOf(leaves);
    history = List.copyOf(history);
  }
}
