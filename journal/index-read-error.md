# A read error in the index stopped every start

Found by a review of the code.

**Cause.** Only RocksDB's status `Corruption` led to a rebuild, and a failed read is an `IOError`.

**Fix.** A failed read of an open file counts as corruption. RocksDB reports no errno, so the check reads the start of its message.

**Test.** Seen failing without the fix: `LedgerRecoveryTest.rebuildsAnIndexWithAFileThatFailsReads`.

**Cost.** A transient read error costs a rebuild of the index. Not measured.

**The fix caused a loss.** The manual votes share that check, but cannot be rebuilt. After a transient read error the node advised deleting them.
`isCorruption` now excludes failed reads, and only the index uses the wider `isDamage`. The store also gave that advice for any failure to read its write count.
`ManualVoteReadErrorTest` fails a read of each kind of file; all four cases failed without the fix.
