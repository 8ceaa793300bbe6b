package coop.cirrane.ledger.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotDraft;
import coop.cirrane.ledger.LedgerStore;
import java.util.Comparator;
import java.util.Optional;

/** Rebuilds closed epochs from the stored transitions. Thread-safe. */
public final class EpochHistory {
  private static final int CACHED_EPOCH_COUNT = 8;

  private final Genesis genesis;
  private final LedgerStore store;
  private final Cache<Long, Epoch> cache =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(CACHED_EPOCH_COUNT).build();

  EpochHistory(Genesis genesis, LedgerStore store) {
    this.genesis = genesis;
    this.store = store;
  }

  public void cacheEpoch(Epoch epoch) {
    cache.put(epoch.number(), epoch);
  }

  /** Requires that the transitions before {@code epochNumber} are stored. */
  public Epoch getEpoch(long epochNumber) {
    Epoch cached = cache.getIfPresent(epochNumber);
    if (cached != null) {
      return cached;
    }
    Epoch base =
        cache.asMap().values().stream()
            .filter(epoch -> epoch.number() <= epochNumber)
            .max(Comparator.comparingLong(Epoch::number))
            .orElseGet(() -> Epoch.createFirst(genesis));
    SnapshotDraft draft = new SnapshotDraft(base.snapshot());
    Digest expectedHash = base.snapshot().hash();
    for (long number = base.number(); number < epochNumber; number++) {
      Optional<EpochTransition> transition = store.findTransition(number);
      checkState(transition.isPresent(), "the store lacks the transition of epoch %s", number);
      transition.get().changes().forEach(draft::applyChange);
      draft.closeEpoch();
      expectedHash = transition.get().closingHead().header().nextSnapshotHash();
    }
    Snapshot snapshot = draft.toSnapshot(epochNumber);
    checkState(
        snapshot.hash().equals(expectedHash),
        "the stored transitions do not produce the snapshot of epoch %s",
        epochNumber);
    Epoch epoch = new Epoch(genesis, snapshot);
    cacheEpoch(epoch);
    return epoch;
  }
}
