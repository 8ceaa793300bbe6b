package coop.cirrane.ledger.table;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.proposal.SignedProposal;
import org.jspecify.annotations.Nullable;

/**
 * What identifies a proposal in the check that it is opened only once: its deadline and the first
 * 116 bits of its ID. Two proposals that agree in both count as one. Only their common author can
 * arrange that, and all nodes then refuse the second.
 */
public record OpenedId(long deadlineMs, long highBits, long lowBits) implements Encodable {
  /** The bits of {@link #lowBits} that are always zero. */
  public static final int SPARE_BIT_COUNT = 12;

  public static final long SPARE_BITS = (1L << SPARE_BIT_COUNT) - 1;
  public static final int BYTE_COUNT = 3 * Long.BYTES;

  public static OpenedId of(SignedProposal signed) {
    return new OpenedId(
        signed.proposal().deadlineMs(), signed.id().word0(), signed.id().word1() & ~SPARE_BITS);
  }

  /** Returns a lower bound of the IDs with this deadline. */
  public static OpenedId createFirst(long deadlineMs) {
    return new OpenedId(deadlineMs, 0, 0);
  }

  public static OpenedId read(ByteReader reader) {
    return new OpenedId(reader.readLong(), reader.readLong(), reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(deadlineMs).writeLong(highBits).writeLong(lowBits);
  }

  /** A record's own methods use method handles, which the node's compiler options leave slow. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OpenedId id
        && highBits == id.highBits
        && lowBits == id.lowBits
        && deadlineMs == id.deadlineMs;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(highBits);
  }
}
