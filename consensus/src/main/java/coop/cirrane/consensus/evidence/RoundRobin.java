package coop.cirrane.consensus.evidence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;

/** Orders the items of several nodes so that none delays another's. */
final class RoundRobin {
  private RoundRobin() {}

  /** Returns the first element of each queue, then the second of each, and so on. */
  static <T> List<T> interleave(Collection<? extends Collection<T>> queues) {
    List<Iterator<T>> iterators = new ArrayList<>();
    queues.forEach(queue -> iterators.add(queue.iterator()));
    List<T> elements = new ArrayList<>();
    while (!iterators.isEmpty()) {
      iterators.removeIf(iterator -> !iterator.hasNext());
      iterators.forEach(iterator -> elements.add(iterator.next()));
    }
    return elements;
  }
}
