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

  private static final int SPARE_SCOPE_COUNT = 16;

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

  /** Collects the changes of one block, with one copy of the counts. */
  public static final class Editor {
    private final OpenUsage base;
    private int[] proposalCounts;
    private int[] batchCounts;

    /** By scope, the open proposals of one batch before and after its change. */
    private int[] scratch = {};

    public Editor(OpenUsage base) {
      this.base = base;
      proposalCounts = base.proposalCounts;
      batchCounts = base.batchCounts;
    }

    /** Counts a change of the open positions of one batch. */
    public void updateBatch(BatchTerms terms, BitSet previousPositions, BitSet positions) {
      int[][] indexesByCategory = new int[terms.getCategories().size()][];
      addCounts(terms, indexesByCategory, previousPositions, 0);
      addCounts(terms, indexesByCategory, positions, 1);
      for (int[] indexes : indexesByCategory) {
        for (int offset = 0; indexes != null && offset < indexes.length; offset++) {
          int index = indexes[offset];
          proposalCounts[index] += scratch[2 * index + 1] - scratch[2 * index];
          batchCounts[index] +=
              Integer.signum(scratch[2 * index + 1]) - Integer.signum(scratch[2 * index]);
          scratch[2 * index] = 0;
          scratch[2 * index + 1] = 0;
        }
      }
    }

    private void addCounts(
        BatchTerms terms, int[][] indexesByCategory, BitSet positions, int column) {
      for (int position = positions.nextSetBit(0);
          position >= 0;
          position = positions.nextSetBit(position + 1)) {
        int category = terms.getCategoryIndex(position);
        if (indexesByCategory[category] == null) {
          indexesByCategory[category] =
              base.getIndexes(Scope.of(terms.getCategories().get(category)));
          ensureCapacity(base.indexesByScope.size());
        }
        for (int index : indexesByCategory[category]) {
          scratch[2 * index + column]++;
        }
      }
    }

    /** The first call copies the counts of the base. */
    private void ensureCapacity(int scopeCount) {
      if (scratch.length < 2 * scopeCount) {
        int capacity = scopeCount + SPARE_SCOPE_COUNT;
        proposalCounts = Arrays.copyOf(proposalCounts, capacity);
        batchCounts = Arrays.copyOf(batchCounts, capacity);
        scratch = Arrays.copyOf(scratch, 2 * capacity);
      }
    }

    public OpenUsage build() {
      return new OpenUsage(base.indexesByScope, proposalCounts, batchCounts);
    }
  }
}
