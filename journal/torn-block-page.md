# A torn page on every node destroyed committed blocks

**Found by** a search for the cause of [the torn journal sector](torn-journal-sector.md) in other files.

**Symptom.** Four real nodes were killed, and the last 4 KiB page of one file was zeroed on each.

| File | Result |
| --- | --- |
| The block log, with the ledger's writes for the last commit undone | No node became ready in 30 s. Without the zeroed page, all did. |
| The newest segment, after the index had been flushed | The nodes were ready, but `/v1/entries` answered 503, and no peer had the blocks. |

**Cause.** An append rewrites the page that holds the previous records. Both logs left that damage to peers. But all nodes append the
same block at the same time, so one power loss can destroy all copies.

**Fix.** After a sync, each log syncs the used part of its last page to the file `last-page` in its directory. A start puts that page back if it adds
intact records and removes none, so a stale copy does no harm. A clean stop deletes the segment's copy. A start also replaces the last file of the
block log through a rename; it rewrote that file in place.

**Cost.** One more sync per write to the block log. A vote [waits for it](read-error-drops-records.md).
One more sync per sync of the ledger, in the background.

**Elsewhere.** The [claim files](torn-claim-page.md), [RocksDB](torn-manifest-page.md) and [other segment writes](torn-segment-page.md) had the same fault.

**Tests.** `aTornAppendLosesNoSyncedBlock` in `BlockLogTest` and `LedgerRecoveryTest`, both seen failing without the fix. With it, each four-node case served all entries in two of two runs.

**Since replaced.** The [padded log](append-log.md) removes this cause from the journal, the block log and the claims. `DurableLogTest` and `LegacyLogTest` replace the tests of those logs.
