package coop.cirrane.ledger.quota;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.quota.OpenUsage.Count;
import coop.cirrane.ledger.quota.OpenUsage.Scope;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the limits on open proposals while one block opens them. Each pair of a member and a
 * type has a reserved share, which it can always use. See journal/quotas.md.
 */
public final class OpenLimits {
  public static final Limit PROPOSALS =
      new Limit("open proposals", 200_000, 1_250_000, 2_500_000, 1_000_000);

  /** Batches bound the state's memory, since their proposals stay on disk. */
  public static final Limit BATCHES =
      new Limit("batches with open proposals", 8_192, 32_768, 49_152, 32_768);

  /**
   * The limits of one resource.
   *
   * @param reservedTotal divided equally among all pairs; the other limits apply beyond that share
   */
  public record Limit(
      String subject, int perMemberAndType, int perType, int total, int reservedTotal) {
    /** Proposals that change several types count as one more type. */
    public int getReservedShare(Epoch epoch) {
      int pairCount = epoch.snapshot().members().size() * (epoch.types().size() + 1);
      return Math.clamp(reservedTotal / pairCount, 1, perMemberAndType);
    }

    private Optional<Rejection> checkBeyondShare(Scope scope, ToIntFunction<Scope> getCount) {
      int count = getCount.applyAsInt(scope);
      String message;
      if (count >= perMemberAndType) {
        message = "which is the limit per member and type";
      } else if (getCount.applyAsInt(scope.forAnyMember()) >= perType) {
        message = "which uses its reserved share, and the type is at its limit of " + perType;
      } else if (getCount.applyAsInt(Scope.ALL) >= total) {
        message = "which uses its reserved share, and the ledger is at its limit of " + total;
      } else {
        return Optional.empty();
      }
      return Optional.of(
          new Rejection(
              Rejection.Code.QUOTA_EXCEEDED,
              "member %s has %s %s of type %s, %s; withdraw some, or wait for their outcomes"
                  .formatted(scope.memberId(), count, subject, scope.type(), message)));
    }
  }

  /** The use of one scope, with the proposals that the block has added. */
  private static final class Counter {
    int proposalCount;
    int batchCount;
    Counter @Nullable [] enclosingCounters;
  }

  private final Function<Scope, Count> getUsage;
  private final int reservedProposalCount;
  private final int reservedBatchCount;
  private final Map<Scope, Counter> counters = new HashMap<>();

  /** {@code getUsage} gives the counts of the block's parent. */
  public OpenLimits(Epoch epoch, Function<Scope, Count> getUsage) {
    this.getUsage = getUsage;
    reservedProposalCount = PROPOSALS.getReservedShare(epoch);
    reservedBatchCount = BATCHES.getReservedShare(epoch);
  }

  /** Returns why the block cannot open another proposal of the member and type in {@code scope}. */
  public Optional<Rejection> checkProposal(Scope scope) {
    Counter counter = getCounter(scope);
    Optional<Rejection> rejection =
        counter.proposalCount < reservedProposalCount
            ? Optional.empty()
            : PROPOSALS.checkBeyondShare(scope, this::getProposalCount);
    return rejection.isPresent() || counter.batchCount < reservedBatchCount
        ? rejection
        : BATCHES.checkBeyondShare(scope, counted -> getCounter(counted).batchCount);
  }

  public void addProposal(Scope scope) {
    Counter counter = getCounter(scope);
    if (counter.enclosingCounters == null) {
      counter.enclosingCounters =
          new Counter[] {
            getCounter(scope.forAnyMember()), getCounter(scope.forAnyType()), getCounter(Scope.ALL)
          };
    }
    counter.proposalCount++;
    for (Counter enclosing : counter.enclosingCounters) {
      enclosing.proposalCount++;
    }
  }

  /** Returns the open proposals, with those that the block has added. */
  public int getProposalCount(Scope scope) {
    return getCounter(scope).proposalCount;
  }

  private Counter getCounter(Scope scope) {
    Counter counter = counters.get(scope);
    if (counter == null) {
      Count count = getUsage.apply(scope);
      counter = new Counter();
      counter.proposalCount = count.proposalCount();
      counter.batchCount = count.batchCount();
      counters.put(scope, counter);
    }
    return counter;
  }
}
