package coop.cirrane.consensus.evidence;

import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Divides a limit in bytes among the owners of claims. An owner's share is its reserve plus an
 * equal part of the rest. It can exceed its share while the total fits, and never loses claims
 * within it.
 */
final class ClaimAccounts {
  /** The bytes of one owner. */
  static final class Account {
    private final long reservedByteCount;
    private long maxByteCount = Long.MAX_VALUE;
    long byteCount;

    private Account(long reservedByteCount) {
      this.reservedByteCount = reservedByteCount;
    }

    boolean exceedsLimit() {
      return byteCount > maxByteCount;
    }

    /** Subtracts a claim and returns true, if the account exceeds its limit. */
    boolean tryRelease(long claimByteCount) {
      boolean isReleased = exceedsLimit();
      byteCount -= isReleased ? claimByteCount : 0;
      return isReleased;
    }
  }

  private final long maxTotalByteCount;
  private final ToLongFunction<String> getReservedByteCount;
  private final Map<String, Account> accountsByOwner = new LinkedHashMap<>();

  ClaimAccounts(long maxTotalByteCount, ToLongFunction<String> getReservedByteCount) {
    this.maxTotalByteCount = maxTotalByteCount;
    this.getReservedByteCount = getReservedByteCount;
  }

  /** Returns a node's part of {@code byteCount} by weight, or 0 if {@code nodeIndex} is -1. */
  static long computeWeightShare(long byteCount, Snapshot snapshot, int nodeIndex) {
    return nodeIndex < 0 ? 0 : byteCount * snapshot.getWeight(nodeIndex) / snapshot.totalWeight();
  }

  Account getAccount(String ownerId) {
    return accountsByOwner.computeIfAbsent(
        ownerId, _ -> new Account(getReservedByteCount.applyAsLong(ownerId)));
  }

  /**
   * Limits the accounts that exceed their shares the most, until the total fits. Returns whether
   * any account exceeds its new limit.
   */
  boolean assignLimits() {
    List<Account> accounts = new ArrayList<>(accountsByOwner.values());
    long excessByteCount = -maxTotalByteCount;
    long unreservedByteCount = maxTotalByteCount;
    for (Account account : accounts) {
      excessByteCount += account.byteCount;
      unreservedByteCount -= account.reservedByteCount;
    }
    if (excessByteCount <= 0) {
      return false;
    }
    accounts.sort(
        Comparator.comparingLong(account -> account.reservedByteCount - account.byteCount));
    for (Account account : accounts) {
      long share = account.reservedByteCount + unreservedByteCount / accounts.size();
      long releasedByteCount = Math.clamp(account.byteCount - share, 0, excessByteCount);
      account.maxByteCount = account.byteCount - releasedByteCount;
      excessByteCount -= releasedByteCount;
    }
    return true;
  }
}
