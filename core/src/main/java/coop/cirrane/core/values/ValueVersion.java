package coop.cirrane.core.values;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import java.util.OptionalLong;

/**
 * One version of a key in the map of values.
 *
 * @param ledgerIndex the entry that set it
 * @param changedMs the time of that entry, or 0 if it is of rules version 1
 * @param valueHash the SHA-256 of the value's UTF-8
 */
public record ValueVersion(
    long version, long ledgerIndex, long changedMs, OptionalLong effectiveMs, Digest valueHash)
    implements Encodable {
  public static final int BYTE_COUNT = 4 * Long.BYTES + Digest.LENGTH;

  public ValueVersion {
    checkArgument(version >= 1, "version must be >= 1, got %s", version);
    checkArgument(ledgerIndex >= 0, "ledger_index must be >= 0, got %s", ledgerIndex);
    checkArgument(changedMs >= 0, "changed_ms must be >= 0, got %s", changedMs);
    checkArgument(effectiveMs.orElse(0) >= 0, "effective_ms must be >= 0, got %s", effectiveMs);
  }

  public static ValueVersion read(ByteReader reader) {
    long version = reader.readLong();
    long ledgerIndex = reader.readLong();
    long changedMs = reader.readLong();
    long effectiveMs = reader.readLong();
    return new ValueVersion(
        version,
        ledgerIndex,
        changedMs,
        effectiveMs == -1 ? OptionalLong.empty() : OptionalLong.of(effectiveMs),
        Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(version)
        .writeLong(ledgerIndex)
        .writeLong(changedMs)
        .writeLong(effectiveMs.orElse(-1))
        .writeDigest(valueHash);
  }

  /** Returns the effective time, or else the time of the entry. */
  public long getStartMs() {
    return effectiveMs.orElse(changedMs);
  }
}
