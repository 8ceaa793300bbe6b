package coop.cirrane.node.api;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares a capacity between keys: a key may grow only while it holds less than what remains free.
 * One key therefore takes at most half, and n greedy keys leave 1/(n+1) for the others.
 * Thread-safe.
 */
final class FairLimiter<K> {
  private final Map<K, Long> usageByKey = new HashMap<>();
  private long capacity;
  private long freeCapacity;

  FairLimiter(long capacity) {
    this.capacity = capacity;
    freeCapacity = capacity;
  }

  /** The keys keep what they hold beyond a lower capacity, until they release it. */
  synchronized void setCapacity(long newCapacity) {
    freeCapacity += newCapacity - capacity;
    capacity = newCapacity;
  }

  synchronized boolean tryAcquire(K key, long amount) {
    if (usageByKey.getOrDefault(key, 0L) + amount > freeCapacity - amount) {
      return false;
    }
    add(key, amount);
    return true;
  }

  synchronized void release(K key, long amount) {
    add(key, -amount);
  }

  private void add(K key, long amount) {
    freeCapacity -= amount;
    if (usageByKey.merge(key, amount, Long::sum) == 0) {
      usageByKey.remove(key);
    }
  }
}
