package coop.cirrane.ledger.quota;

import coop.cirrane.ledger.terms.BatchTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open proposals of one state, counted by member and type. Its counts are immutable. It shares
 * the numbering of the scopes with all states of its state machine, so only that thread may use it.
 */
public final class OpenUsage {
  /** Stands for all members or all types in a {@link Scope}. It is not an identifier. */
  public static final String ANY = "*";

  /** The type under which proposals that change several types count. It is not an identifier. */
  public static final String MIXED_TYPE = "(mixed)";

  /** The member under which the proposals of an ID's earlier holders count. */
  private static final String PREDECESSOR = "(predecessor)";

  private static final int SPARE_SCOPE_COUNT = 16;
  private static final int ENCLOSING_SCOPE_COUNT = 4;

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

    /** A record's own methods use method handles, which the node's compiler options leave slow. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Scope scope
          && memberId.equals(scope.memberId)
          && type.equals(scope.type);
    }

    @Override
    public int hashCode() {
      return 31 * memberId.hashCode() + type.hashCode();
    }
  }

  /** Open proposals, and the number of batches that hold them. */
  public record Count(int proposalCount, int batchCount) {
    static final Count NONE = new Count(0, 0);
  }

  /** The index of each scope that has occurred; for a pair, then those of its enclosing scopes. */
  private final Map<Scope, int[]> indexesByScope;

  /** The indexes of a batch's categories in one array, since many blocks can change a batch. */
  private final Map<BatchTerms, int[]> indexesByTerms;

  private final int[] proposalCounts;
  private final int[] batchCounts;

  /** By member, the proposal number below which a proposal with its ID is a predecessor's. */
  private final Map<String, Long> firstNumbersByMember;

  private OpenUsage(
      Map<Scope, int[]> indexesByScope,
      Map<BatchTerms, int[]> indexesByTerms,
      int[] proposalCounts,
      int[] batchCounts,
      Map<String, Long> firstNumbersByMember) {
    this.firstNumbersByMember = firstNumbersByMember;
    this.indexesByScope = indexesByScope;
    this.indexesByTerms = indexesByTerms;
    this.proposalCounts = proposalCounts;
    this.batchCounts = batchCounts;
  }

  public static OpenUsage createEmpty() {
    return createEmpty(Map.of());
  }

  /** {@code firstNumbersByMember} has the results of all earlier {@link Editor#resetMembers}. */
  public static OpenUsage createEmpty(Map<String, Long> firstNumbersByMember) {
    return new OpenUsage(
        new HashMap<>(Map.of(Scope.ALL, new int[] {0})),
        new WeakHashMap<>(),
        new int[1],
        new int[1],
        firstNumbersByMember);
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

  private int[] listIndexes(BatchTerms terms) {
    List<BatchTerms.Category> categories = terms.getCategories();
    int[] indexes = new int[ENCLOSING_SCOPE_COUNT * categories.size()];
    for (int category = 0; category < categories.size(); category++) {
      System.arraycopy(
          getIndexes(Scope.of(categories.get(category))),
          0,
          indexes,
          ENCLOSING_SCOPE_COUNT * category,
          ENCLOSING_SCOPE_COUNT);
    }
    return indexes;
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
    private Map<String, Long> firstNumbersByMember;

    /** The highest value of {@link #firstNumbersByMember}, or 0. */
    private long maxFirstNumber;

    /** By scope, the open proposals of one batch before and after its change. */
    private int[] scratch = {};

    public Editor(OpenUsage base) {
      this.base = base;
      proposalCounts = base.proposalCounts;
      batchCounts = base.batchCounts;
      firstNumbersByMember = base.firstNumbersByMember;
      maxFirstNumber = firstNumbersByMember.values().stream().max(Long::compare).orElse(0L);
    }

    /** Counts a change of the open positions of one batch. */
    public void updateBatch(BatchTerms terms, BitSet previousPositions, BitSet positions) {
      updatePage(Long.MAX_VALUE, terms, previousPositions, positions);
    }

    /** Like {@link #updateBatch}, for the proposals from {@code firstNumber} on. */
    public void updatePage(
        long firstNumber, BatchTerms terms, BitSet previousPositions, BitSet positions) {
      int[] indexes = base.indexesByTerms.computeIfAbsent(terms, base::listIndexes);
      if (firstNumber < maxFirstNumber) {
        indexes = replacePredecessors(firstNumber, terms, indexes.clone());
      }
      if (positions.isEmpty()) {
        base.indexesByTerms.remove(terms);
      }
      ensureCapacity(base.indexesByScope.size());
      addCounts(terms, indexes, previousPositions, 0);
      addCounts(terms, indexes, positions, 1);
      for (int index : indexes) {
        proposalCounts[index] += scratch[2 * index + 1] - scratch[2 * index];
        batchCounts[index] +=
            Integer.signum(scratch[2 * index + 1]) - Integer.signum(scratch[2 * index]);
        scratch[2 * index] = 0;
        scratch[2 * index + 1] = 0;
      }
    }

    private int[] replacePredecessors(long firstNumber, BatchTerms terms, int[] indexes) {
      for (int category = 0; category < terms.getCategories().size(); category++) {
        Scope scope = Scope.of(terms.getCategories().get(category));
        if (firstNumber < firstNumbersByMember.getOrDefault(scope.memberId(), 0L)) {
          System.arraycopy(
              base.getIndexes(new Scope(PREDECESSOR, scope.type())),
              0,
              indexes,
              ENCLOSING_SCOPE_COUNT * category,
              ENCLOSING_SCOPE_COUNT);
        }
      }
      return indexes;
    }

    /**
     * Stops counting the open proposals of {@code memberIds} for them. They stay in the totals, and
     * must all be below {@code endNumber}.
     */
    public void resetMembers(Set<String> memberIds, long endNumber) {
      if (memberIds.isEmpty()) {
        return;
      }
      Map<String, Long> numbers = new HashMap<>(firstNumbersByMember);
      memberIds.forEach(memberId -> numbers.put(memberId, endNumber));
      firstNumbersByMember = numbers;
      maxFirstNumber = endNumber;
      for (Scope scope : List.copyOf(base.indexesByScope.keySet())) {
        if (memberIds.contains(scope.memberId())) {
          int index = base.getIndex(scope);
          int[] targets = base.getIndexes(new Scope(PREDECESSOR, scope.type()));
          ensureCapacity(base.indexesByScope.size());
          proposalCounts[targets[0]] += proposalCounts[index];
          batchCounts[targets[0]] += batchCounts[index];
          proposalCounts[index] = 0;
          batchCounts[index] = 0;
        }
      }
    }

    private void addCounts(BatchTerms terms, int[] indexes, BitSet positions, int column) {
      long[] words = positions.toLongArray();
      for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
        for (long rest = words[wordIndex]; rest != 0; rest &= rest - 1) {
          int position = Long.SIZE * wordIndex + Long.numberOfTrailingZeros(rest);
          int firstOffset = ENCLOSING_SCOPE_COUNT * terms.getCategoryIndex(position);
          for (int offset = 0; offset < ENCLOSING_SCOPE_COUNT; offset++) {
            scratch[2 * indexes[firstOffset + offset] + column]++;
          }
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
      return new OpenUsage(
          base.indexesByScope,
          base.indexesByTerms,
          proposalCounts,
          batchCounts,
          firstNumbersByMember);
    }
  }
}
