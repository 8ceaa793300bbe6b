package coop.cirrane.crypto;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The curve points of recently signed messages. A node verifies an aggregate of nearly each message
 * that it signs, and the hash is 7% of that check. Thread-safe.
 */
final class MessageHashCache {
  private static final int SLOT_COUNT = 128;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared, and its arrays never change.
  private record Entry(byte[] message, byte[] domain, byte[] point) {}

  private final AtomicReferenceArray<Entry> slots = new AtomicReferenceArray<>(SLOT_COUNT);

  /** The caller must not modify {@code domain} or {@code point} afterwards. */
  void addHash(byte[] message, byte[] domain, byte[] point) {
    slots.set(getSlotIndex(message), new Entry(message.clone(), domain, point));
  }

  byte @Nullable [] findHash(byte[] message, byte[] domain) {
    Entry entry = slots.get(getSlotIndex(message));
    return entry != null
            && Arrays.equals(entry.message, message)
            && Arrays.equals(entry.domain, domain)
        ? entry.point
        : null;
  }

  private static int getSlotIndex(byte[] message) {
    return Math.floorMod(Arrays.hashCode(message), SLOT_COUNT);
  }
}
