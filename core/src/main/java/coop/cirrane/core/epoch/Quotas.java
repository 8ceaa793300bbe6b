package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;

/**
 * Each member's budget of ledger bytes, a token bucket in block time.
 *
 * @param budgetBytes the capacity of the bucket
 */
public record Quotas(long budgetBytes, long refillBytesPerDay) implements Encodable {
  /** The least budget holds several of the largest proposals. */
  public static final long MIN_BYTES = 1L << 20;

  public static final long MAX_BYTES = 1L << 50;
  public static final Quotas DEFAULT = new Quotas(4L << 30, 256L << 20);

  public Quotas {
    checkRange("budget_bytes", budgetBytes);
    checkRange("refill_bytes_per_day", refillBytesPerDay);
  }

  private static void checkRange(String parameterName, long byteCount) {
    checkArgument(
        byteCount >= MIN_BYTES && byteCount <= MAX_BYTES,
        "%s must be in %s..%s, got %s",
        parameterName,
        MIN_BYTES,
        MAX_BYTES,
        byteCount);
  }

  public static Quotas read(ByteReader reader) {
    return new Quotas(reader.readLong(), reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(budgetBytes).writeLong(refillBytesPerDay);
  }
}
