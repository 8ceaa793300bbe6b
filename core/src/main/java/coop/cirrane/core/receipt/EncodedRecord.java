package coop.cirrane.core.receipt;

import com.google.common.primitives.Ints;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.Snapshot;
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
  /** This object and the header of its encoding. */
  private static final int OVERHEAD_BYTES = 72;

  private static final int[] NO_SIGNERS = {};

  final long height;
  final long epoch;

  /** Among the records of its block. */
  final int index;

  final Anchor anchor;

  /** The choices, then the attestation. */
  final byte[] encoding;

  /** What it adds to a {@link SharedTable}. */
  final int tableSize;

  /** The node index of its only signer in its epoch, or -1 if {@link #signerIndexes} has them. */
  final int signerIndex;

  final int[] signerIndexes;

  EncodedRecord(
      BlockHeader header, Snapshot snapshot, int index, RangeRecord record, ByteWriter buffer) {
    this(
        header,
        index,
        record.anchor(),
        buffer.clear().write(record.choices()).write(record.attestation()).copyBytes(),
        SharedTable.getSize(record.choices()),
        record.attestation().listNodeIndexes(snapshot));
  }

  EncodedRecord(
      BlockHeader header, int index, Anchor anchor, byte[] encoding, int tableSize, int[] signers) {
    height = header.height();
    epoch = header.epoch();
    this.index = index;
    this.anchor = anchor;
    this.encoding = encoding;
    this.tableSize = tableSize;
    signerIndex = signers.length == 1 ? signers[0] : -1;
    signerIndexes = signers.length == 1 ? NO_SIGNERS : signers;
  }

  boolean hasSigner(int nodeIndex) {
    return nodeIndex >= 0 && (signerIndex == nodeIndex || Ints.contains(signerIndexes, nodeIndex));
  }

  /** Returns about its size in memory. */
  int getByteCount() {
    return OVERHEAD_BYTES + encoding.length + Integer.BYTES * signerIndexes.length;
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
