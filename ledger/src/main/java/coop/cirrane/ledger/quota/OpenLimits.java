package coop.cirrane.ledger.quota;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.quota.OpenUsage.Scope;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;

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

    private Optional<Rejection> check(Epoch epoch, Scope scope, ToIntFunction<Scope> getCount) {
      int count = getCount.applyAsInt(scope);
      if (count < getReservedShare(epoch)) {
        return Optional.empty();
      }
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

  private final Epoch epoch;
  private final OpenUsage usage;
  private final Map<Scope, Integer> addedCounts = new HashMap<>();

  public OpenLimits(Epoch epoch, OpenUsage usage) {
    this.epoch = epoch;
    this.usage = usage;
  }

  /** Returns why the block cannot open another proposal of the member and type in {@code scope}. */
  public Optional<Rejection> checkProposal(Scope scope) {
    return PROPOSALS
        .check(epoch, scope, this::getProposalCount)
        .or(() -> BATCHES.check(epoch, scope, counted -> usage.getCount(counted).batchCount()));
  }

  public void addProposal(Scope scope) {
    scope.listEnclosingScopes().forEach(counted -> addedCounts.merge(counted, 1, Integer::sum));
  }

  /** Returns the open proposals, with those that the block has added. */
  public int getProposalCount(Scope scope) {
    return usage.getCount(scope).proposalCount() + addedCounts.getOrDefault(scope, 0);
  }
}
