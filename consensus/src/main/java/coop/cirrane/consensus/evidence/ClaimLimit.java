package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.evidence.ClaimAccounts.Account;
import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * The total limit on one kind of held claims, over all signers and epochs. A node that exceeds its
 * share of {@link ClaimAccounts} loses the claims of its oldest epoch first.
 */
public final class ClaimLimit {
  /** One epoch's claims. {@code getAccount} takes a node index of that epoch. */
  interface Store {
    void countBytes(IntFunction<Account> getAccount);

    /** Releases the forgeries in the name of each account that exceeds its limit. */
    default void releaseForgeries(IntFunction<Account> getAccount) {}

    /** Releases claims while their account exceeds its limit. */
    void releaseExcess(IntFunction<Account> getAccount);
  }

  private record EpochStore(Snapshot snapshot, Store store) {}

  /** The claims are counted again after this many added bytes, by which they can exceed a limit. */
  static final int RECOUNT_INTERVAL_BYTES = 4 << 20;

  private final long maxByteCount;
  private final long weightedByteCount;
  private final List<EpochStore> stores = new ArrayList<>();
  private long uncountedByteCount;

  /** The weights of the newest epoch divide {@code weightedByteCount} of {@code maxByteCount}. */
  public ClaimLimit(long maxByteCount, long weightedByteCount) {
    this.maxByteCount = maxByteCount;
    this.weightedByteCount = weightedByteCount;
  }

  void addStore(Snapshot snapshot, Store store) {
    stores.add(new EpochStore(snapshot, store));
    stores.sort(Comparator.comparingLong(entry -> entry.snapshot.epoch()));
  }

  void removeEpoch(long epochNumber) {
    stores.removeIf(entry -> entry.snapshot.epoch() == epochNumber);
  }

  /** Precedes each addition to a store. It can release claims of that store too. */
  void reserveBytes(int byteCount) {
    uncountedByteCount += byteCount;
    if (uncountedByteCount < RECOUNT_INTERVAL_BYTES) {
      return;
    }
    uncountedByteCount = byteCount;
    Snapshot newest = stores.getLast().snapshot;
    ClaimAccounts accounts =
        new ClaimAccounts(
            maxByteCount,
            nodeId ->
                ClaimAccounts.computeWeightShare(
                    weightedByteCount, newest, newest.indexOf(nodeId)));
    visitStores(accounts, Store::countBytes);
    if (accounts.assignLimits()) {
      visitStores(accounts, Store::releaseForgeries);
      visitStores(accounts, Store::releaseExcess);
    }
  }

  private void visitStores(ClaimAccounts accounts, BiConsumer<Store, IntFunction<Account>> action) {
    for (EpochStore entry : stores) {
      action.accept(
          entry.store, index -> accounts.getAccount(entry.snapshot.getNode(index).nodeId()));
    }
  }
}
