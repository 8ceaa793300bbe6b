package coop.cirrane.cli;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.SnapshotChange;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Derives the epochs that entries count under, from verified transitions. Weight epochs almost
 * ascend in ledger order, so it keeps the recent ones.
 */
public final class WeightEpochs {
  private static final int MAX_EPOCH_COUNT = 64;

  private final Epoch first;
  private final IntFunction<List<SnapshotChange>> getChanges;
  private final NavigableMap<Long, Epoch> epochsByNumber = new TreeMap<>();

  /** {@code getChanges} returns those of the boundary that closed an epoch. */
  public WeightEpochs(Epoch first, IntFunction<List<SnapshotChange>> getChanges) {
    this.first = first;
    this.getChanges = getChanges;
  }

  public Epoch getEpoch(Entry entry) {
    long number = entry.getWeightEpoch();
    Map.Entry<Long, Epoch> known = epochsByNumber.floorEntry(number);
    Epoch epoch = known == null ? first : known.getValue();
    while (epoch.number() < number) {
      List<SnapshotChange> changes = getChanges.apply(Math.toIntExact(epoch.number()));
      epoch =
          new Epoch(
              epoch.genesis(),
              SnapshotChange.applyAll(epoch.snapshot(), epoch.number() + 1, changes));
      epochsByNumber.put(epoch.number(), epoch);
      if (epochsByNumber.size() > MAX_EPOCH_COUNT) {
        epochsByNumber.remove(
            epoch.number() == epochsByNumber.firstKey()
                ? epochsByNumber.lastKey()
                : epochsByNumber.firstKey());
      }
    }
    return epoch;
  }
}
