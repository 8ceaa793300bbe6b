package coop.cirrane.node.storage;

import com.google.common.hash.Hashing;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.archive.EntryFilter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The hashes by which listings find entries. A term says that a chunk of the ledger holds some
 * entry with a given member, key, type, outcome or kind. A 48-bit tag per entry then selects the
 * candidates inside the chunk, so that no listing needs an index row per entry.
 *
 * @param terms ordered from the most to the least selective
 * @param mask the bits of {@code tag} that are set by some component
 */
record EntryTags(long[] terms, long tag, long mask) {
  static final int CHUNK_ENTRY_COUNT = 16_384;
  static final int TAG_BYTES = 6;

  static EntryTags forEntry(Entry entry, @Nullable Proposal proposal) {
    return forFilter(
        proposal == null
            ? new EntryFilter(EntryFilter.Kind.of(entry), null, null, null, null)
            : new EntryFilter(
                EntryFilter.Kind.DECISION,
                proposal.memberId(),
                proposal.type(),
                proposal.key(),
                ((Entry.Decision) entry.content()).outcome()));
  }

  static EntryTags forFilter(EntryFilter filter) {
    Builder builder = new Builder();
    builder.add(filter.key() == null ? null : hashText(filter.key()), 16);
    builder.add(filter.memberId() == null ? null : hashText(filter.memberId()), 16);
    builder.add(filter.outcome() == null ? null : Long.valueOf(filter.outcome().ordinal()), 3);
    builder.add(filter.type() == null ? null : hashText(filter.type()), 11);
    builder.add(filter.kind() == null ? null : Long.valueOf(filter.kind().ordinal()), 2);
    return new EntryTags(
        Arrays.copyOf(builder.terms, builder.termCount), builder.tag, builder.mask);
  }

  private static Long hashText(String text) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(text.getBytes(StandardCharsets.UTF_8))
        .asLong();
  }

  boolean matchesTag(long entryTag) {
    return (entryTag & mask) == tag;
  }

  private static final class Builder {
    final long[] terms = new long[5];
    int termCount;
    int bitOffset;
    long tag;
    long mask;

    void add(@Nullable Long hash, int bitCount) {
      if (hash != null) {
        terms[termCount++] = hash << 8 | bitOffset;
        tag |= (hash & ((1L << bitCount) - 1)) << bitOffset;
        mask |= ((1L << bitCount) - 1) << bitOffset;
      }
      bitOffset += bitCount;
    }
  }
}
