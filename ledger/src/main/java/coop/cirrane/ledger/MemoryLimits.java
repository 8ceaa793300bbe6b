package coop.cirrane.ledger;

/**
 * What a state machine keeps in memory. These limits affect speed, never results.
 *
 * @param versionKeyCount the keys whose version is cached
 * @param summaryByteCount the keys and hashes of the state's rows
 * @param proposalByteCount the encoded proposals of batches, outside the heap
 * @param termsByteCount the terms of the batches that are decided or have index rows
 * @param tallyByteCount the tables of final tallies, between two blocks. Cold pages without their
 *     tallies take a quarter more, and spare tables a third
 * @param unindexedBlockCount the age at which an open batch gets index rows
 * @param unindexedPositionCount the size of the open batches beyond which the oldest gets them
 */
public record MemoryLimits(
    int versionKeyCount,
    int summaryByteCount,
    int proposalByteCount,
    int termsByteCount,
    int tallyByteCount,
    int unindexedBlockCount,
    int unindexedPositionCount) {
  /** Each holds at least 40 s of 3,000 proposals and 25 blocks a second, at 600 nodes. */
  public static final MemoryLimits DEFAULT =
      new MemoryLimits(1 << 17, 24 << 20, 48 << 20, 16 << 20, 32 << 20, 1_024, 1 << 18);

  public MemoryLimits withVersionKeyCount(int keyCount) {
    return new MemoryLimits(
        keyCount,
        summaryByteCount,
        proposalByteCount,
        termsByteCount,
        tallyByteCount,
        unindexedBlockCount,
        unindexedPositionCount);
  }
}
