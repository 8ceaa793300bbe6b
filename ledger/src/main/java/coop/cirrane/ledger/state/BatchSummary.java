package coop.cirrane.ledger.state;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.tally.TallyCache;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.terms.OpenProposals;
import coop.cirrane.ledger.v1.Version1OpenProposals;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a batch that stays in memory. Its terms, proposals and tally are loaded on demand.
 *
 * @param tallyEpoch the epoch whose ballots the record rows hold
 * @param recordRowCount the number of blocks that recorded ballots; each wrote one row
 * @param decidedAtMs the time of the last outcome, or 0 while a proposal is open
 * @param tally null if the batch is carried over and has no ballot of the new epoch
 */
public record BatchSummary(
    BatchContents contents,
    OpenProposals open,
    long tallyEpoch,
    int recordRowCount,
    long decidedAtMs,
    @Nullable Tally tally) {
  /** Starts a row of rules version 2. A version 1 row starts with 0 or 1. */
  private static final int ROW_VERSION = 2;

  /** The size of a row of rules version 2 with a header, without the open positions. */
  private static final int ROW_BYTES = 334;

  public static BatchSummary createOpened(
      BatchContents contents, OpenProposals open, Tally emptyTally) {
    return new BatchSummary(contents, open, contents.openingHeader().epoch(), 0, 0, emptyTally);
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

  /**
   * The result has no tally, and of the open proposals only the positions. See {@link #complete}.
   */
  public static BatchSummary decodeRow(StateContext context, byte[] row, BlockHeader tipHeader) {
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
              new BatchContents(context, header, header.computeHash()),
              new OpenProposals(positions, positions.cardinality(), Long.MAX_VALUE, 0, false),
              isVersion1 ? header.epoch() : reader.readLong(),
              reader.readInt(),
              reader.readLong(),
              null);
        });
  }

  /** Encodes the row that a block of {@code epoch} writes. */
  public byte[] encodeRow(Epoch epoch) {
    return startRow(
            epoch, Optional.of(header()), open, this::getTerms, header().timestampMs(), tallyEpoch)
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
    byte[] positions = open.positions().toByteArray();
    ByteWriter writer =
        new ByteWriter(ROW_BYTES + ByteWriter.getCountLength(positions.length) + positions.length);
    if (!epoch.isVersion1()) {
      writer.writeByte(ROW_VERSION);
    }
    writer.writeOptional(header).writeBytes(positions);
    if (epoch.isVersion1()) {
      Version1OpenProposals.write(writer, open, getTerms.get(), openedMs);
      return writer;
    }
    return writer.writeLong(tallyEpoch);
  }

  public BlockHeader header() {
    return contents.openingHeader();
  }

  public Digest hash() {
    return contents.openingHash();
  }

  public long height() {
    return header().height();
  }

  /** Returns no terms for a batch without open proposals. */
  public BatchTerms getTerms() {
    return hasOpenProposals() ? contents.getTerms() : BatchTerms.EMPTY;
  }

  public boolean hasOpenProposals() {
    return open.count() > 0;
  }

  /** See {@link Batch#getLoad}. */
  public int getLoad() {
    return Math.max(contents.size(), open.byteCount() / BallotLimits.PROPOSAL_BYTES_PER_LOAD);
  }

  /** Returns the batch with another tally, which {@code rowCount} rows hold. */
  public BatchSummary withTally(Tally next, int rowCount) {
    return new BatchSummary(contents, open, tallyEpoch, rowCount, decidedAtMs, next);
  }

  /** Returns the batch as {@code epoch} sees it: without the ballots of an earlier epoch. */
  BatchSummary carryInto(Epoch epoch) {
    return tallyEpoch == epoch.number()
        ? this
        : new BatchSummary(contents, open, epoch.number(), 0, decidedAtMs, null);
  }

  /** Requires the epoch of the batch's tally. */
  public Tally getTally(TallyCache cache, Epoch epoch) {
    return tally != null
        ? tally
        : cache.createTally(epoch.snapshot(), height(), contents.size(), 0);
  }

  /** Completes a decoded row of the finalized state, whose next block is of {@code epoch}. */
  BatchSummary complete(BatchTerms terms, TallyCache cache, Epoch epoch) {
    BatchSummary batch = withOpen(OpenProposals.create(terms, open.positions()), decidedAtMs);
    return tallyEpoch == epoch.number()
        ? batch.withTally(
            cache.createTally(epoch.snapshot(), height(), contents.size(), recordRowCount),
            recordRowCount)
        : batch;
  }

  public BatchSummary withOpen(OpenProposals remaining, long timestampMs) {
    return new BatchSummary(
        contents,
        remaining,
        tallyEpoch,
        recordRowCount,
        remaining.count() == 0 ? timestampMs : 0,
        tally);
  }
}
