package coop.cirrane.node.storage;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Accepts the records that parent hashes link to the index's last header. */
final class TipAuthenticator implements SegmentLog.RecordAuthenticator {
  private Digest expectedHash;

  TipAuthenticator(Optional<BlockHeader> tipHeader) {
    expectedHash = tipHeader.map(BlockHeader::computeHash).orElse(Digest.ZERO);
  }

  @Override
  public boolean acceptRecord(long height, byte @Nullable [] record) {
    Optional<ArchivedBlock> linked =
        DiskLedgerStore.decodeScannedRecord(record, height)
            .filter(archived -> archived.block().hash().equals(expectedHash));
    linked.ifPresent(archived -> expectedHash = archived.header().parentHash());
    return linked.isPresent();
  }
}
