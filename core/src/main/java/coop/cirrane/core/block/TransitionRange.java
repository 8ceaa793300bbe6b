package coop.cirrane.core.block;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.LongFunction;

/**
 * Consecutive transitions, each of which is read when it is accessed. The chain of epochs only
 * grows, so a node never holds all of it in memory. The source must stay open while the list is in
 * use.
 */
public final class TransitionRange extends AbstractList<EpochTransition> implements RandomAccess {
  private final long firstEpoch;
  private final int size;
  private final LongFunction<EpochTransition> readTransition;

  /** The transitions lead from {@code firstEpoch} to {@code endEpoch}, if that is later. */
  public TransitionRange(
      long firstEpoch, long endEpoch, LongFunction<EpochTransition> readTransition) {
    this.firstEpoch = firstEpoch;
    this.readTransition = readTransition;
    size = Math.toIntExact(Math.max(0, endEpoch - firstEpoch));
  }

  /** Like {@link List#copyOf}, but it does not read a range, which is immutable. */
  public static List<EpochTransition> copyList(List<EpochTransition> transitions) {
    return transitions instanceof TransitionRange ? transitions : List.copyOf(transitions);
  }

  @Override
  public EpochTransition get(int index) {
    return readTransition.apply(firstEpoch + Objects.checkIndex(index, size));
  }

  @Override
  public int size() {
    return size;
  }
}
