package coop.cirrane.node.storage;

import com.google.common.hash.Hashing;
import coop.cirrane.core.Limits;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.archive.EntryFilter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** A term ends in a bit offset, which is below 48. */
  static final long NO_TERM = -1;

  /** Says that a chunk holds a decision whose keys have no terms, so that it can hold any key. */
  static final long ANY_KEY_TERM = 254;

  /**
   * The kind bits of a decision with several or unknown keys. Its key and type bits mean nothing.
   */
  private static final long SEVERAL_CHANGES = forKindBits(3);

  private static final long DECISION = forKindBits(EntryFilter.Kind.DECISION.ordinal());
  private static final long KEY_AND_TYPE_MASK =
      forFilter(new EntryFilter(null, null, "", "", null)).mask;

  private static long forKindBits(long bits) {
    return bits << (Byte.SIZE * TAG_BYTES - 2);
  }

  /**
   * Creates the tags of entries, and remembers the hashes of members and types. Not thread-safe.
   */
  static final class Factory {
    private final Map<String, Long> hashesByName = new HashMap<>();

    EntryTags createTags(Entry entry, @Nullable Proposal proposal) {
      if (proposal == null) {
        return forFilter(new EntryFilter(EntryFilter.Kind.of(entry), null, null, null, null));
      }
      if (proposal.changeCount() == 1) {
        return forDecision(entry, proposal.memberId(), proposal.type(), proposal.key());
      }
      List<EntryTags> all =
          proposal.changes().stream()
              .map(change -> forDecision(entry, proposal.memberId(), change.type(), change.key()))
              .toList();
      return new EntryTags(
          all.stream().flatMapToLong(tags -> Arrays.stream(tags.terms)).distinct().toArray(),
          all.getFirst().tag | SEVERAL_CHANGES,
          all.getFirst().mask);
    }

    /** Returns the tags of a decision whose proposal is not read. */
    EntryTags createTagsWithoutKeys(Entry entry, PackedBatch.Outline outline) {
      List<EntryTags> all =
          outline.types().stream()
              .map(type -> forDecision(entry, outline.memberId(), type, ""))
              .toList();
      return new EntryTags(
          all.stream()
              .flatMapToLong(tags -> Arrays.stream(tags.terms))
              .map(term -> isKeyTerm(term) ? ANY_KEY_TERM : term)
              .distinct()
              .toArray(),
          all.getFirst().tag | SEVERAL_CHANGES,
          all.getFirst().mask);
    }

    private EntryTags forDecision(Entry entry, String memberId, String type, String key) {
      if (hashesByName.size() > Limits.MAX_MEMBER_COUNT + Limits.MAX_TYPE_COUNT) {
        hashesByName.clear();
      }
      return create(
          hashText(key),
          hashesByName.computeIfAbsent(memberId, EntryTags::hashText),
          ((Entry.Decision) entry.content()).outcome(),
          hashesByName.computeIfAbsent(type, EntryTags::hashText),
          EntryFilter.Kind.DECISION);
    }
  }

  static EntryTags forFilter(EntryFilter filter) {
    return create(
        filter.key() == null ? null : hashText(filter.key()),
        filter.memberId() == null ? null : hashText(filter.memberId()),
        filter.outcome(),
        filter.type() == null ? null : hashText(filter.type()),
        filter.kind());
  }

  private static EntryTags create(
      @Nullable Long keyHash,
      @Nullable Long memberHash,
      @Nullable Outcome outcome,
      @Nullable Long typeHash,
      EntryFilter.@Nullable Kind kind) {
    Builder builder = new Builder();
    builder.add(keyHash, 16);
    builder.add(memberHash, 16);
    builder.add(outcome == null ? null : Long.valueOf(outcome.ordinal()), 3);
    builder.add(typeHash, 11);
    // The kind bits have no free value, so a conflict is a candidate wherever an offense is.
    var taggedKind = kind == EntryFilter.Kind.CONFLICT ? EntryFilter.Kind.OFFENSE : kind;
    builder.add(taggedKind == null ? null : Long.valueOf(taggedKind.ordinal()), 2);
    return new EntryTags(
        Arrays.copyOf(builder.terms, builder.termCount), builder.tag, builder.mask);
  }

  private static Long hashText(String text) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(text.getBytes(StandardCharsets.UTF_8))
        .asLong();
  }

  private static boolean isKeyTerm(long term) {
    return (term & 0xff) == 0;
  }

  /** Returns the terms of which a chunk has at least one if it holds a match of {@code term}. */
  static long[] listAlternatives(long term) {
    return isKeyTerm(term) ? new long[] {term, ANY_KEY_TERM} : new long[] {term};
  }

  boolean matchesTag(long entryTag) {
    if ((entryTag & SEVERAL_CHANGES) != SEVERAL_CHANGES) {
      return (entryTag & mask) == tag;
    }
    long decisionTag = (entryTag & ~SEVERAL_CHANGES) | DECISION;
    return ((decisionTag ^ tag) & mask & ~KEY_AND_TYPE_MASK) == 0;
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
