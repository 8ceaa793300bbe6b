package coop.cirrane.core.proposal;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.Ed25519PublicKey;

/**
 * The body of a proposal. Its hash is the proposal ID.
 *
 * @param value JSON text
 * @param deadlineMs milliseconds since the Unix epoch, compared with block time
 * @param expectedVersion the version that the key must have for the proposal to pass, or {@link
 *     #ANY_VERSION}; a key that was never set has version 0
 * @param nonce distinguishes otherwise equal proposals
 */
public record Proposal(
    String memberId,
    Ed25519PublicKey memberKey,
    String type,
    String key,
    String value,
    long deadlineMs,
    long expectedVersion,
    long nonce)
    implements Encodable {
  public static final long ANY_VERSION = -1;

  public Proposal {
    Limits.checkIdentifier("member_id", memberId);
    Limits.checkIdentifier("type", type);
    checkByteCount("key", key, Limits.MAX_KEY_BYTES);
    checkByteCount("value", value, Limits.MAX_VALUE_BYTES);
    checkArgument(
        deadlineMs > 0 && deadlineMs <= Limits.MAX_JSON_INTEGER,
        "deadline_ms must be > 0 and < 2^53, got %s",
        deadlineMs);
    checkArgument(
        expectedVersion >= ANY_VERSION && expectedVersion <= Limits.MAX_JSON_INTEGER,
        "expected_version must be >= 0 and < 2^53, or absent, got %s",
        expectedVersion);
  }

  private static void checkByteCount(String parameterName, String text, int maxByteCount) {
    int byteCount = Utf8.encodedLength(text); // Refuses unpaired surrogates.
    checkArgument(
        byteCount >= 1 && byteCount <= maxByteCount,
        "%s must have 1 to %s bytes, got %s",
        parameterName,
        maxByteCount,
        byteCount);
  }

  public static Proposal read(ByteReader reader) {
    return new Proposal(
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
        reader.readEd25519PublicKey(),
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
        reader.readString(Limits.MAX_KEY_BYTES),
        reader.readString(Limits.MAX_VALUE_BYTES),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeString(memberId)
        .writeFixed(memberKey.toBytes())
        .writeString(type)
        .writeString(key)
        .writeString(value)
        .writeLong(deadlineMs)
        .writeLong(expectedVersion)
        .writeLong(nonce);
  }

  public Digest computeId() {
    return Domain.PROPOSAL_ID.hash(this);
  }
}
