package coop.cirrane.ledger.quota;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.ledger.Rejection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Each member's token bucket of ledger bytes. A bucket stores what is spent, so a larger budget
 * takes effect at once, and a full bucket needs no storage. Times are block times.
 */
public final class ByteBudgets implements Encodable {
  /** Charged beyond a proposal's own size, for its entry and its index rows. */
  public static final int OVERHEAD_BYTES_PER_PROPOSAL = 256;

  /** The governance proposals per UTC day that a member may open beyond its budget. */
  public static final int FREE_GOVERNANCE_PROPOSALS_PER_DAY = 8;

  private static final long DAY_MS = 86_400_000;
  private static final int TYPICAL_BUCKET_BYTES = 32;

  private record Bucket(long spentBytes, long updatedMs, int freeProposalCount) {
    static final Bucket FULL = new Bucket(0, 0, 0);

    Bucket refill(Quotas quotas, long timeMs) {
      long elapsedMs = timeMs - updatedMs;
      if (elapsedMs == 0) {
        return this;
      }
      long rate = quotas.refillBytesPerDay();
      long refilledBytes =
          LongMath.saturatedAdd(
              LongMath.saturatedMultiply(rate / DAY_MS, elapsedMs),
              LongMath.saturatedMultiply(rate % DAY_MS, elapsedMs) / DAY_MS);
      return new Bucket(
          Math.max(0, spentBytes - refilledBytes),
          timeMs,
          timeMs / DAY_MS == updatedMs / DAY_MS ? freeProposalCount : 0);
    }
  }

  private final Map<String, Bucket> bucketsByMember = new LinkedHashMap<>();

  /** Whether the order of insertion is that of the IDs. */
  private boolean isSorted = true;

  private boolean isModified;

  public static ByteBudgets read(ByteReader reader) {
    ByteBudgets budgets = new ByteBudgets();
    String previousId = "";
    for (int remaining = reader.readCount(Integer.MAX_VALUE); remaining > 0; remaining--) {
      String memberId = reader.readString(Limits.MAX_IDENTIFIER_LENGTH);
      checkArgument(memberId.compareTo(previousId) > 0, "members must be sorted by ID");
      previousId = memberId;
      budgets.bucketsByMember.put(
          memberId, new Bucket(reader.readLong(), reader.readLong(), reader.readByte()));
    }
    return budgets;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.ensureCapacity(TYPICAL_BUCKET_BYTES * bucketsByMember.size());
    writer.writeCount(bucketsByMember.size());
    (isSorted ? bucketsByMember : new TreeMap<>(bucketsByMember))
        .forEach(
            (memberId, bucket) ->
                writer
                    .writeString(memberId)
                    .writeLong(bucket.spentBytes)
                    .writeLong(bucket.updatedMs)
                    .writeByte(bucket.freeProposalCount));
  }

  public long getRemainingBytes(Quotas quotas, String memberId, long timeMs) {
    return Math.max(0, quotas.budgetBytes() - getBucket(quotas, memberId, timeMs).spentBytes);
  }

  /** Returns why {@link #charge} is not allowed. */
  public Optional<Rejection> checkCharge(
      Quotas quotas, String memberId, long timeMs, int byteCount, boolean isGovernance) {
    long remainingBytes = getRemainingBytes(quotas, memberId, timeMs);
    if (byteCount <= remainingBytes
        || (isGovernance
            && getBucket(quotas, memberId, timeMs).freeProposalCount
                < FREE_GOVERNANCE_PROPOSALS_PER_DAY)) {
      return Optional.empty();
    }
    return Optional.of(
        new Rejection(
            Rejection.Code.QUOTA_EXCEEDED,
            ("member %s cannot spend %s bytes: it has %s left of its limit of %s"
                    + " (budget_bytes), which refills by %s a day; a charter_change can raise both")
                .formatted(
                    memberId,
                    byteCount,
                    remainingBytes,
                    quotas.budgetBytes(),
                    quotas.refillBytesPerDay())));
  }

  /** Takes the bytes, or else one of the day's free governance proposals. */
  public void charge(Quotas quotas, String memberId, long timeMs, int byteCount) {
    Bucket bucket = getBucket(quotas, memberId, timeMs);
    isSorted &= bucketsByMember.containsKey(memberId);
    bucketsByMember.put(
        memberId,
        bucket.spentBytes + byteCount <= quotas.budgetBytes()
            ? new Bucket(bucket.spentBytes + byteCount, timeMs, bucket.freeProposalCount)
            : new Bucket(bucket.spentBytes, timeMs, bucket.freeProposalCount + 1));
    isModified = true;
  }

  /** Makes the member's bucket full. */
  public void removeBucket(String memberId) {
    isModified |= bucketsByMember.remove(memberId) != null;
  }

  /** Stores what each bucket has earned under {@code quotas}, before another rate applies. */
  public void refillBuckets(Quotas quotas, long timeMs) {
    bucketsByMember.replaceAll((_, bucket) -> bucket.refill(quotas, timeMs));
    isModified |= !bucketsByMember.isEmpty();
  }

  public boolean isModified() {
    return isModified;
  }

  public void removeFullBuckets(Quotas quotas, long timeMs) {
    Bucket full = Bucket.FULL.refill(quotas, timeMs);
    bucketsByMember.values().removeIf(bucket -> bucket.refill(quotas, timeMs).equals(full));
  }

  private Bucket getBucket(Quotas quotas, String memberId, long timeMs) {
    return bucketsByMember.getOrDefault(memberId, Bucket.FULL).refill(quotas, timeMs);
  }
}
