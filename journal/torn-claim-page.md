# A torn append destroyed synced claims

**Found by** a search for the cause of [the torn block page](torn-block-page.md) in other files.

**Symptom.** With the page that an append rewrites destroyed, `claims/current` and `claims/pending` lost the synced records in it, without an error.
Shown on the files, not on a running node.

**Cause.** That page had no second copy.

**Fix.** As in the block log, each file's last page is copied before an append, to `last-page-current` or `last-page-pending`, and a start restores it.
A clean stop syncs the files and deletes the copies. The restoration no longer holds the whole file in memory, since a claim file [can be large](oversized-claim-log.md).

**Cost.** One more sync per sync of a claim file. No vote waits for it. Not measured.

**Tests.** The two `aTornAppend` tests of `ClaimFilesTest`; all five cases were seen failing without the fix.

**Since replaced.** The [padded log](append-log.md) removes this cause from the journal, the block log and the claims. `DurableLogTest` and `LegacyLogTest` replace the tests of those logs.
