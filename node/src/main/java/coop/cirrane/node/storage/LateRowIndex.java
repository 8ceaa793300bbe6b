package coop.cirrane.node.storage;

import coop.cirrane.core.codec.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the blocks with a late record of rules versions 2 and 3 that names a proposal. */
record LateRowIndex(DiskLedgerStore store) {
  record LateRow(long epoch, int signerIndex, long height) {}

  /** Returns the first row from {@code start} on, in the order of epoch, signer and height. */
  Optional<LateRow> findLateRow(Digest proposalId, LateRow start) {
    return Stream.concat(
            findFirstRow(
                IndexKeys.forLateBallot(
                    proposalId, start.epoch(), start.signerIndex(), start.height()),
                IndexKeys.forLateBallot(proposalId, Long.MAX_VALUE, 0, 0))
                .stream(),
            findFirstRow(
                IndexKeys.forVersion2LateBallot(
                    proposalId, start.epoch(), start.signerIndex(), start.height()),
                IndexKeys.forVersion2LateBallot(proposalId, Long.MAX_VALUE, 0, 0))
                .stream())
        .min(
            Comparator.comparingLong(LateRow::epoch)
                .thenComparingInt(LateRow::signerIndex)
                .thenComparingLong(LateRow::height));
  }

  private Optional<LateRow> findFirstRow(byte[] startKey, byte[] endKey) {
    List<LateRow> rows = new ArrayList<>();
    store
        .getIndex()
        .scanState(
            startKey,
            endKey,
            (key, _) -> {
              ByteBuffer suffix = ByteBuffer.wrap(key, key.length - 3 * Long.BYTES, 3 * Long.BYTES);
              rows.add(new LateRow(suffix.getLong(), (int) suffix.getLong(), suffix.getLong()));
              return false;
            });
    return rows.stream().findFirst();
  }
}
