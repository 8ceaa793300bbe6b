# A torn manifest page destroyed acknowledged manual votes

**Found by** a search for the cause of [the torn block page](torn-block-page.md) in other files.

**Symptom.** With the page that a second vote rewrites destroyed, `manual-votes.db` did not open (`no log_file_number, next_file_number, last_sequence entry in MANIFEST`).
The operator had to delete it, with the first vote. Shown on the store's files, not on a running node.

**Cause.** A vote is durable through a flush, which appends to RocksDB's manifest. The library's `log::Writer` starts a record right after the previous one, so the append
rewrites synced records. The ledger's index had the same options, and a pruned node cannot rebuild it alone.

**Fix.** `max_manifest_file_size` and `max_manifest_space_amp_pct` are 0 for both databases. According to `options.h`, every flush or compaction then writes a whole new manifest.
A rename of `CURRENT` activates it. A copy of the last page would not do, since compactions append in the background.

**Cost.** Each flush or compaction writes the list of all table files, and syncs `CURRENT` and the directory. For that write amplification, the library calls the value
useful only for testing. Not measured.

**Test.** `ManualVoteStoreTest.aTornAppendLosesNoAcknowledgedVote`, seen failing without the fix. It tears every file that a vote appends to.
