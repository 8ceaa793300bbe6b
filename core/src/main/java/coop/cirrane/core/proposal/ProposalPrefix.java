package coop.cirrane.core.proposal;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The leading fields of a proposal, which a member's proposals of one type share. */
record ProposalPrefix(String memberId, Ed25519PublicKey memberKey, String type)
    implements Encodable {
  private static final int CACHE_SLOT_COUNT = 8_192;

  /** Direct-mapped by the hash of the encoding. A miss costs one decoding. */
  private static final AtomicReferenceArray<@Nullable CacheEntry> CACHE =
      new AtomicReferenceArray<>(CACHE_SLOT_COUNT);

  private record CacheEntry(byte[] encoding, ProposalPrefix prefix) {}

  ProposalPrefix {
    Limits.checkIdentifier("member_id", memberId);
    Limits.checkIdentifier("type", type);
  }

  static ProposalPrefix read(ByteReader reader) {
    int startOffset = reader.getOffset();
    reader.skipFixed(reader.readCount(Limits.MAX_IDENTIFIER_LENGTH) + Ed25519PublicKey.LENGTH);
    reader.skipFixed(reader.readCount(Limits.MAX_IDENTIFIER_LENGTH));
    int slot = reader.hashSince(startOffset) & (CACHE_SLOT_COUNT - 1);
    CacheEntry entry = CACHE.get(slot);
    if (entry == null || !reader.matchesSince(startOffset, entry.encoding)) {
      byte[] encoding = reader.copySince(startOffset);
      entry = new CacheEntry(encoding, ByteReader.decode(encoding, ProposalPrefix::readFields));
      CACHE.set(slot, entry);
    }
    return entry.prefix;
  }

  private static ProposalPrefix readFields(ByteReader reader) {
    return new ProposalPrefix(
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
        reader.readEd25519PublicKey(),
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(memberId).writeFixed(memberKey.toBytes()).writeString(type);
  }
}
