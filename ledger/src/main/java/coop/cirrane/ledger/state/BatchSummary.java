package coop.cirrane.ledger.state;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.terms.OpenProposals;
import coop.cirrane.ledger.v1.Version1OpenProposals;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The part of a batch that stays in memory. Its terms, proposals and tally are loaded on demand.
 *
 * @param tallyEpoch the epoch whose ballots the record rows hold
 * @param recordRowCount the number of blocks that recorded ballots; each wrote one row
 * @param decidedAtMs the time of the last outcome, or 0 while a proposal is open
 * @param tallyKey identifies the recorded ballots in the {@link BatchCache}
 */
public record BatchSummary(
    BlockHeader header,
    Digest hash,
    OpenProposals open,
    long tallyEpoch,
    int recordRowCount,
    long decidedAtMs,
    Object tallyKey) {
  /** Starts a row of rules version 2. A version 1 row starts with 0 or 1. */
  private static final int ROW_VERSION = 2;

  public static BatchSummary createOpened(Block block, OpenProposals open) {
    return new BatchSummary(
        block.header(), block.hash(), open, block.header().epoch(), 0, 0, new Object());
  }

  /**
   * Encodes the row that the opening block writes. That block's header commits to the row, so the
   * row cannot hold the header; the next block adds it.
   */
  public static byte[] encodeOpeningRow(
      Epoch epoch, OpenProposals open, BatchTerms terms, long timestampMs) {
    return startRow(epoch, Optional.empty(), open, () -> terms, timestampMs, epoch.number())
        .writeInt(0)
        .writeLong(0)
        .toBytes();
  }

  /** Of the open proposals, the result has only the positions. See {@link #withTerms}. */
  public static BatchSummary decodeRow(byte[] row, BlockHeader tipHeader) {
    return ByteReader.decode(
        row,
        reader -> {
          boolean isVersion1 = reader.peekByte() != ROW_VERSION;
          reader.skipFixed(isVersion1 ? 0 : 1);
          BlockHeader header = reader.readOptional(BlockHeader::read).orElse(tipHeader);
          BitSet positions = BitSet.valueOf(reader.readBytes(Limits.MAX_BATCH_SIZE / 8));
          if (isVersion1) {
            Version1OpenProposals.skip(reader, positions.cardinality());
          }
          return new BatchSummary(
              header,
              header.computeHash(),
              new OpenProposals(positions, positions.cardinality(), Long.MAX_VALUE, 0),
              isVersion1 ? header.epoch() : reader.readLong(),
              reader.readInt(),
              reader.readLong(),
              new Object());
        });
  }

  /** Encodes the row that a block of {@code epoch} writes. */
  public byte[] encodeRow(Epoch epoch, Supplier<BatchTerms> getTerms) {
    return startRow(epoch, Optional.of(header), open, getTerms, header.timestampMs(), tallyEpoch)
        .writeInt(recordRowCount)
        .writeLong(decidedAtMs)
        .toBytes();
  }

  private static ByteWriter startRow(
      Epoch epoch,
      Optional<BlockHeader> header,
      OpenProposals open,
      Supplier<BatchTerms> getTerms,
      long openedMs,
      long tallyEpoch) {
    ByteWriter writer = new ByteWriter(512);
    if (!epoch.isVersion1()) {
      writer.writeByte(ROW_VERSION);
    }
    writer.writeOptional(header).writeBytes(open.positions().toByteArray());
    if (epoch.isVersion1()) {
      Version1OpenProposals.write(writer, open, getTerms.get(), openedMs);
      return writer;
    }
    return writer.writeLong(tallyEpoch);
  }

  public long height() {
    return header.height();
  }

  public boolean hasOpenProposals() {
    return open.count() > 0;
  }

  /** See {@link Batch#getLoad}. */
  public int getLoad() {
    return Math.max(header.batchSize(), open.byteCount() / BallotLimits.PROPOSAL_BYTES_PER_LOAD);
  }

  /** Returns the batch with another tally, which {@code rowCount} rows hold. */
  public BatchSummary withRecordRowCount(int rowCount) {
    return new BatchSummary(header, hash, open, tallyEpoch, rowCount, decidedAtMs, new Object());
  }

  /** Returns the batch as {@code epoch} sees it: without the ballots of an earlier epoch. */
  BatchSummary carryInto(Epoch epoch) {
    record EmptyTallyKey(Digest openingHash, Digest snapshotHash) {}
    return tallyEpoch == epoch.number()
        ? this
        : new BatchSummary(
            header,
            hash,
            open,
            epoch.number(),
            0,
            decidedAtMs,
            new EmptyTallyKey(hash, epoch.snapshot().hash()));
  }

  /** Completes a decoded row. */
  BatchSummary withTerms(BatchTerms terms) {
    return withOpen(OpenProposals.create(terms, open.positions()), decidedAtMs);
  }

  public BatchSummary withOpen(OpenProposals remaining, long timestampMs) {
    return new BatchSummary(
        header,
        hash,
        remaining,
        tallyEpoch,
        recordRowCount,
        remaining.count() == 0 ? timestampMs : 0,
        tallyKey);
  }
}
