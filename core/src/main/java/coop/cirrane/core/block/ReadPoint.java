package coop.cirrane.core.block;

import coop.cirrane.core.codec.Digest;

/**
 * The ledger after one final block, for which a read is answered.
 *
 * @param epoch that of the next block
 * @param blockHash zero at height 0
 * @param hasRecords whether the block has rules version 4 or later
 */
public record ReadPoint(
    long height, Digest blockHash, long ledgerSize, long epoch, boolean hasRecords) {
  public static final ReadPoint GENESIS = new ReadPoint(0, Digest.ZERO, 0, 0, false);

  public static ReadPoint create(BlockHeader header) {
    return new ReadPoint(
        header.height(),
        header.computeChainHash(),
        header.ledgerSize(),
        header.epoch() + (header.closesEpoch() ? 1 : 0),
        header.extension().isPresent());
  }
}
