package coop.cirrane.consensus.collect;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A queue in which flows take turns, so that a flow that floods delays only its own items. */
public final class FairQueue<K, T> {

  private final SequencedMap<K, SequencedCollection<T>> itemsByFlow = new LinkedHashMap<>();
  private final Supplier<SequencedCollection<T>> createItems;

  /** {@code createItems} returns an empty collection for a flow. A set refuses repeated items. */
  public FairQueue(Supplier<SequencedCollection<T>> createItems) {
    this.createItems = createItems;
  }

  /** Returns whether the flow's collection accepted {@code item}. */
  @CanIgnoreReturnValue
  public boolean add(K flow, T item) {
    return itemsByFlow.computeIfAbsent(flow, _ -> createItems.get()).add(item);
  }

  /** Removes {@code item}, and returns whether it was waiting. */
  @CanIgnoreReturnValue
  public boolean remove(K flow, T item) {
    SequencedCollection<T> waiting = itemsByFlow.get(flow);
    if (waiting == null || !waiting.remove(item)) {
      return false;
    }
    if (waiting.isEmpty()) {
      itemsByFlow.remove(flow);
    }
    return true;
  }

  public boolean isEmpty() {
    return itemsByFlow.isEmpty();
  }

  public Optional<T> findOldest(K flow) {
    return Optional.ofNullable(itemsByFlow.get(flow)).map(SequencedCollection::getFirst);
  }

  /** Returns the oldest item of each flow. */
  public Stream<T> streamOldest() {
    return itemsByFlow.values().stream().map(SequencedCollection::getFirst);
  }

  /** Removes up to {@code maxCount} items of the flow that has waited longest for a turn. */
  public List<T> removeTurn(int maxCount) {
    checkState(!isEmpty(), "the queue is empty");
    Map.Entry<K, SequencedCollection<T>> flow = itemsByFlow.pollFirstEntry();
    SequencedCollection<T> waiting = flow.getValue();
    List<T> items = new ArrayList<>(Math.min(maxCount, waiting.size()));
    while (items.size() < maxCount && !waiting.isEmpty()) {
      items.add(waiting.removeFirst());
    }
    if (!waiting.isEmpty()) {
      itemsByFlow.put(flow.getKey(), waiting);
    }
    return items;
  }
}
