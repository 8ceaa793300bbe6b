package coop.cirrane.core.receipt;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.range.RangeChoices;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Gives the connections of one verifier one object for equal records, so that they share its
 * memory, its decoding and its verification. It is direct-mapped, so no choice of records slows it,
 * and a collision costs only a copy. It keeps no record alive. Thread-safe.
 */
final class RecordInterner {
  /** The streams of 600 nodes at the peak hold about 75,000 distinct records. */
  private static final int SLOT_COUNT = 1 << 19;

  /** Choices have no length field, so they are looked up by a prefix that every record has. */
  private static final int PREFIX_BYTES = 60;

  private final AtomicReferenceArray<@Nullable WeakReference<SharedRecord>> recordSlots =
      new AtomicReferenceArray<>(SLOT_COUNT);
  private final AtomicReferenceArray<@Nullable WeakReference<RangeChoices>> choicesSlots =
      new AtomicReferenceArray<>(SLOT_COUNT);

  /** Like {@link RangeChoices#read}, but only compares the bytes of known choices. */
  RangeChoices readChoices(ByteReader reader) {
    int slot = reader.hashNext(PREFIX_BYTES) & (SLOT_COUNT - 1);
    RangeChoices known = dereference(choicesSlots.get(slot));
    if (known != null && known.skipIfNext(reader)) {
      return known;
    }
    RangeChoices choices = RangeChoices.read(reader);
    choicesSlots.set(slot, new WeakReference<>(choices));
    return choices;
  }

  SharedRecord intern(SharedRecord record) {
    int slot = record.hashSignature() & (SLOT_COUNT - 1);
    SharedRecord known = dereference(recordSlots.get(slot));
    if (known != null && known.hasContentOf(record)) {
      return known;
    }
    recordSlots.set(slot, new WeakReference<>(record));
    return record;
  }

  private static <T> @Nullable T dereference(@Nullable WeakReference<T> reference) {
    return reference == null ? null : reference.get();
  }
}
