package coop.cirrane.core.receipt;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Gives the connections of one verifier one object for equal records, so that they share its memory
 * and its verification. It is direct-mapped, so no choice of records slows it, and a collision
 * costs only a copy. It keeps no record alive. Thread-safe.
 */
final class RecordInterner {
  /** The streams of 600 nodes at the peak hold about 75,000 distinct records. */
  private static final int SLOT_COUNT = 1 << 19;

  private final AtomicReferenceArray<@Nullable WeakReference<SharedRecord>> slots =
      new AtomicReferenceArray<>(SLOT_COUNT);

  SharedRecord intern(SharedRecord record) {
    int slot = record.hashSignature() & (SLOT_COUNT - 1);
    WeakReference<SharedRecord> reference = slots.get(slot);
    SharedRecord known = reference == null ? null : reference.get();
    if (known != null && known.hasContentOf(record)) {
      return known;
    }
    slots.set(slot, new WeakReference<>(record));
    return record;
  }
}
