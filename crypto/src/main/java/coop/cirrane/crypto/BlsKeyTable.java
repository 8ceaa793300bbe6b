package coop.cirrane.crypto;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A fixed list of keys whose subsets sign many aggregates. It remembers the sum of each subset of
 * six consecutive keys on first use, so that a check adds at most one point per six keys. The sums
 * of 600 keys take up to 1.3 MB. Thread-safe.
 */
public final class BlsKeyTable {
  private static final int RUN_LENGTH = 6;

  private final List<BlsPublicKey> keys;
  private final Supplier<AtomicReferenceArray<byte[]>> sums;

  public BlsKeyTable(List<BlsPublicKey> keys) {
    this.keys = List.copyOf(keys);
    sums =
        Suppliers.memoize(
            () -> new AtomicReferenceArray<>(Math.ceilDiv(keys.size(), RUN_LENGTH) << RUN_LENGTH));
  }

  /**
   * Returns the keys at {@code indexes}, as a list that {@link NativeSignatureScheme} sums faster.
   */
  public List<BlsPublicKey> selectKeys(BitSet indexes) {
    checkArgument(
        indexes.length() <= keys.size(),
        "key index must be < %s, got %s",
        keys.size(),
        indexes.length() - 1);
    int[] selected = new int[indexes.cardinality()];
    for (int count = 0, index = -1; count < selected.length; count++) {
      index = indexes.nextSetBit(index + 1);
      selected[count] = index;
    }
    return new Selection(selected);
  }

  /** Returns affine points with the same sum as {@code keys}, or null if a key is invalid. */
  static @Nullable List<byte[]> listAddends(List<BlsPublicKey> keys) {
    if (keys instanceof Selection selection) {
      return selection.listRunSums();
    }
    List<byte[]> points = new ArrayList<>(keys.size());
    for (BlsPublicKey key : keys) {
      byte[] point = key.getPoint();
      if (point == null) {
        return null;
      }
      points.add(point);
    }
    return points;
  }

  private final class Selection extends AbstractList<BlsPublicKey> {
    private final int[] indexes;

    Selection(int[] indexes) {
      this.indexes = indexes;
    }

    @Override
    public BlsPublicKey get(int index) {
      return keys.get(indexes[index]);
    }

    @Override
    public int size() {
      return indexes.length;
    }

    @Nullable List<byte[]> listRunSums() {
      AtomicReferenceArray<byte[]> runSums = sums.get();
      List<byte[]> points = new ArrayList<>();
      for (int start = 0, end = 0; start < indexes.length; start = end) {
        int run = indexes[start] / RUN_LENGTH;
        int entryIndex = run << RUN_LENGTH;
        for (; end < indexes.length && indexes[end] / RUN_LENGTH == run; end++) {
          entryIndex |= 1 << (indexes[end] % RUN_LENGTH);
        }
        byte[] sum = runSums.get(entryIndex);
        if (sum == null) {
          List<byte[]> addends = listAddends(subList(start, end));
          if (addends == null) {
            return null;
          }
          sum = addends.size() == 1 ? addends.getFirst() : Bls12381.sumPoints(addends);
          runSums.set(entryIndex, sum);
        }
        points.add(sum);
      }
      return points;
    }
  }
}
