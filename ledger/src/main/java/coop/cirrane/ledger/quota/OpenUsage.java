package coop.cirrane.ledger.quota;

import coop.cirrane.ledger.terms.BatchTerms;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * The open proposals of one state, counted by member and type. It shares structure with its parent.
 */
public record OpenUsage(PMap<Scope, Count> counts) {
  public static final OpenUsage EMPTY = new OpenUsage(HashTreePMap.empty());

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

  public Count getCount(Scope scope) {
    Count count = counts.get(scope);
    return count == null ? Count.NONE : count;
  }

  /** Returns the usage after the open positions of one batch have changed. */
  public OpenUsage updateBatch(BatchTerms terms, BitSet previousPositions, BitSet positions) {
    int[] previousCounts = countByCategory(terms, previousPositions);
    int[] nextCounts = countByCategory(terms, positions);
    Map<Scope, int[]> countsInBatch = new HashMap<>();
    for (int index = 0; index < nextCounts.length; index++) {
      if (previousCounts[index] + nextCounts[index] > 0) {
        for (Scope scope : Scope.of(terms.getCategories().get(index)).listEnclosingScopes()) {
          int[] previousAndNext = countsInBatch.computeIfAbsent(scope, _ -> new int[2]);
          previousAndNext[0] += previousCounts[index];
          previousAndNext[1] += nextCounts[index];
        }
      }
    }
    PMap<Scope, Count> updated = counts;
    for (Map.Entry<Scope, int[]> item : countsInBatch.entrySet()) {
      int previous = item.getValue()[0];
      int next = item.getValue()[1];
      if (next != previous) {
        Count old = getCount(item.getKey());
        Count count =
            new Count(
                old.proposalCount + next - previous,
                old.batchCount + Integer.signum(next) - Integer.signum(previous));
        updated =
            count.equals(Count.NONE)
                ? updated.minus(item.getKey())
                : updated.plus(item.getKey(), count);
      }
    }
    return new OpenUsage(updated);
  }

  private static int[] countByCategory(BatchTerms terms, BitSet positions) {
    int[] categoryCounts = new int[terms.getCategories().size()];
    positions.stream().forEach(position -> categoryCounts[terms.getCategoryIndex(position)]++);
    return categoryCounts;
  }
}
