package coop.cirrane.ledger.quota;

import coop.cirrane.ledger.terms.BatchTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The open proposals of one state, counted by member and type. Its counts are immutable. It shares
 * the numbering of the scopes with all states of its state machine, so only that thread may use it.
 */
public final class OpenUsage {
  /** Stands for all members or all types in a {@link Scope}. It is not an identifier. */
  public static final String ANY = "*";

  /** The type under which proposals that change several types count. It is not an identifier. */
  public static final String MIXED_TYPE = "(mixed)";

  /** The proposals of a member and a type, each of which can be {@link #ANY}. */
  public record Scope(String memberId, String type) {
    public static final Scope ALL = new Scope(ANY, ANY);

    public static Scope of(BatchTerms.Category category) {
      List<String> types = category.types();
      return new Scope(category.memberId(), types.size() == 1 ? types.getFirst() : MIXED_TYPE);
    }

    public Scope forAnyMember() {
      return new Scope(ANY, type);
    }

    public Scope forAnyType() {
      return new Scope(memberId, ANY);
    }

    /** Returns this scope and the three that contain it. */
    public List<Scope> listEnclosingScopes() {
      return List.of(this, forAnyMember(), forAnyType(), ALL);
    }
  }

  /** Open proposals, and the number of batches that hold them. */
  public record Count(int proposalCount, int batchCount) {
    static final Count NONE = new Count(0, 0);
  }

  /** The index of each scope that has occurred; for a pair, then those of its enclosing scopes. */
  private final Map<Scope, int[]> indexesByScope;

  private final int[] proposalCounts;
  private final int[] batchCounts;

  private OpenUsage(Map<Scope, int[]> indexesByScope, int[] proposalCounts, int[] batchCounts) {
    this.indexesByScope = indexesByScope;
    this.proposalCounts = proposalCounts;
    this.batchCounts = batchCounts;
  }

  public static OpenUsage createEmpty() {
    return new OpenUsage(new HashMap<>(Map.of(Scope.ALL, new int[] {0})), new int[1], new int[1]);
  }

  /** Thread-safe. */
  public int getTotalProposalCount() {
    return proposalCounts[0];
  }

  public Count getCount(Scope scope) {
    int[] indexes = indexesByScope.get(scope);
    return indexes == null || indexes[0] >= proposalCounts.length
        ? Count.NONE
        : new Count(proposalCounts[indexes[0]], batchCounts[indexes[0]]);
  }

  /** Returns the usage after the open positions of one batch have changed. */
  public OpenUsage updateBatch(BatchTerms terms, BitSet previousPositions, BitSet positions) {
    int[][] indexesByCategory = new int[terms.getCategories().size()][];
    Arrays.setAll(
        indexesByCategory, index -> getIndexes(Scope.of(terms.getCategories().get(index))));
    int[] previous = countByScope(terms, indexesByCategory, previousPositions);
    int[] next = countByScope(terms, indexesByCategory, positions);
    OpenUsage updated =
        new OpenUsage(
            indexesByScope,
            Arrays.copyOf(proposalCounts, next.length),
            Arrays.copyOf(batchCounts, next.length));
    for (int index = 0; index < next.length; index++) {
      updated.proposalCounts[index] += next[index] - previous[index];
      updated.batchCounts[index] += Integer.signum(next[index]) - Integer.signum(previous[index]);
    }
    return updated;
  }

  private int[] getIndexes(Scope scope) {
    int[] indexes = indexesByScope.get(scope);
    return indexes != null
        ? indexes
        : addScope(scope, scope.listEnclosingScopes().stream().mapToInt(this::getIndex).toArray());
  }

  private int getIndex(Scope scope) {
    int[] indexes = indexesByScope.get(scope);
    return (indexes != null ? indexes : addScope(scope, new int[] {indexesByScope.size()}))[0];
  }

  private int[] addScope(Scope scope, int[] indexes) {
    indexesByScope.put(scope, indexes);
    return indexes;
  }

  private int[] countByScope(BatchTerms terms, int[][] indexesByCategory, BitSet positions) {
    int[] counts = new int[indexesByScope.size()];
    for (int position = positions.nextSetBit(0);
        position >= 0;
        position = positions.nextSetBit(position + 1)) {
      for (int index : indexesByCategory[terms.getCategoryIndex(position)]) {
        counts[index]++;
      }
    }
    return counts;
  }
}
