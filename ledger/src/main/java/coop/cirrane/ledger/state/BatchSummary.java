package coop.cirrane.ledger.state;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import java.util.Optional;

/**
 * The part of a batch that stays in memory. Its proposals and tally are loaded on demand.
 *
 * @param recordRowCount the number of blocks that recorded ballots; each wrote one row
 * @param decidedAtMs the time of the last outcome, or 0 while a proposal is open
 * @param tallyKey identifies the recorded ballots in the {@link BatchCache}
 */
public record BatchSummary(
    BlockHeader header,
    Digest hash,
    OpenProposals open,
    int recordRowCount,
    long decidedAtMs,
    Object tallyKey) {
  public static BatchSummary createOpened(Block block, OpenProposals open) {
    return new BatchSummary(block.header(), block.hash(), open, 0, 0, new Object());
  }

  /**
   * Encodes the row that the opening block writes. That block's header commits to the row, so the
   * row cannot hold the header; the next block adds it.
   */
  public static byte[] encodeOpeningRow(OpenProposals open) {
    return encodeRow(Optional.empty(), open, 0, 0);
  }

  public static BatchSummary decodeRow(byte[] row, BlockHeader tipHeader) {
    return ByteReader.decode(
        row,
        reader -> {
          BlockHeader header = reader.readOptional(BlockHeader::read).orElse(tipHeader);
          return new BatchSummary(
              header,
              header.computeHash(),
              OpenProposals.read(reader),
              reader.readInt(),
              reader.readLong(),
              new Object());
        });
  }

  public byte[] encodeRow() {
    return encodeRow(Optional.of(header), open, recordRowCount, decidedAtMs);
  }

  private static byte[] encodeRow(
      Optional<BlockHeader> header, OpenProposals open, int recordRowCount, long decidedAtMs) {
    return new ByteWriter(512 + 16 * open.count())
        .writeOptional(header)
        .write(open)
        .writeInt(recordRowCount)
        .writeLong(decidedAtMs)
        .toBytes();
  }

  public long height() {
    return header.height();
  }

  public boolean hasOpenProposals() {
    return open.count() > 0;
  }

  public BatchSummary addRecordRow() {
    return new BatchSummary(header, hash, open, recordRowCount + 1, decidedAtMs, new Object());
  }

  public BatchSummary withOpen(OpenProposals remaining, long timestampMs) {
    return new BatchSummary(
        header,
        hash,
        remaining,
        recordRowCount,
        remaining.count() == 0 ? timestampMs : 0,
        tallyKey);
  }
}
