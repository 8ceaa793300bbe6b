package coop.cirrane.core.receipt;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;

/**
 * A record of a final block, as a bundle holds it. It does not refer to its block, so a receipt
 * retains no more than its own records. Immutable.
 */
final class EncodedRecord {
  final long height;
  final long epoch;

  /** Among the records of its block. */
  final int index;

  final Anchor anchor;

  /** The choices, then the attestation. */
  final byte[] encoding;

  /** What it adds to a {@link SharedTable}. */
  final int tableSize;

  EncodedRecord(BlockHeader header, int index, RangeRecord record, ByteWriter buffer) {
    height = header.height();
    epoch = header.epoch();
    this.index = index;
    anchor = record.anchor();
    encoding = buffer.clear().write(record.choices()).write(record.attestation()).copyBytes();
    tableSize = SharedTable.getSize(record.choices());
  }

  EpochRecord decode() {
    return new EpochRecord(
        epoch,
        ByteReader.decode(
            encoding,
            reader ->
                new RangeRecord(anchor, RangeChoices.read(reader), VoterAttestation.read(reader))));
  }
}
