package coop.cirrane.ledger.tally;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.BallotLimits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One token bucket per signer, in block time, for one epoch. See {@link BallotLimits}. */
public final class SignerBudgets {
  private final Snapshot snapshot;
  private final long timestampMs;
  private final int tokensPerSecond;

  /** How far each signer is ahead of its rate. */
  private final int[] debtsMs;

  /** Reads the buckets as of {@code timestampMs}. Those of an earlier epoch's row are full. */
  public SignerBudgets(Snapshot snapshot, byte @Nullable [] row, long timestampMs) {
    this(snapshot, row, timestampMs, BallotLimits.TOKENS_PER_SECOND);
  }

  /** {@code tokensPerSecond} is the rate of all signers together. */
  public SignerBudgets(
      Snapshot snapshot, byte @Nullable [] row, long timestampMs, int tokensPerSecond) {
    this.tokensPerSecond = tokensPerSecond;
    this.snapshot = snapshot;
    this.timestampMs = timestampMs;
    debtsMs = new int[snapshot.nodeCount()];
    ByteReader reader = row == null ? null : new ByteReader(row);
    if (reader != null && reader.readLong() == snapshot.epoch()) {
      long elapsedMs = Math.max(0, timestampMs - reader.readLong());
      Arrays.setAll(
          debtsMs, _ -> (int) Math.max(0, reader.readCount(Integer.MAX_VALUE) - elapsedMs));
    }
  }

  /** Returns how long the signer must wait for its next record, or a value up to 0. */
  public long getWaitMs(int nodeIndex) {
    return debtsMs[nodeIndex] - BallotLimits.BURST_MS;
  }

  /** Takes the tokens, even beyond the burst, so that a record of any cost can be made. */
  public void takeTokens(int nodeIndex, int tokenCount) {
    debtsMs[nodeIndex] +=
        tokenCount * BallotLimits.getTokenIntervalMs(snapshot, nodeIndex, tokensPerSecond);
  }

  public byte[] encodeRow() {
    ByteWriter writer =
        new ByteWriter(16 + 2 * debtsMs.length).writeLong(snapshot.epoch()).writeLong(timestampMs);
    Arrays.stream(debtsMs).forEach(writer::writeCount);
    return writer.toBytes();
  }
}
