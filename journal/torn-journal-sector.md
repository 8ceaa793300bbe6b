# A torn sector damaged synced records of the signing journal

**Suspected by** a model-run review of the journal.

**Symptom.** Four real nodes were killed, and in each journal the 512 B sector that the next append would write was overwritten.
With zeros or with random bytes, all four had no usable journal and asked for a forced recovery. Without the damage they became ready.
If the zeroed sector started in the last synced line, that line looked like a torn tail and was dropped without a warning, which is a rollback.

**Cause.** An append rewrites the page that holds the previous lines. A disk without atomic sector writes can leave that page neither old nor new.

**Fix.** An append first syncs the 4 KiB pages that it will write to `signing.journal.doublewrite`, and then writes the journal. So at most one of the
two files is torn, and a start redoes the append. The journal's encoding is unchanged, and the journal alone is complete after each sync.

| State at a start | Result |
| --- | --- |
| The copy is missing, cleared or torn | The journal is read alone, as before. |
| The copy is unreadable | An intact journal is read alone. A damaged one [stops the start](read-error-drops-records.md). |
| The journal is missing, has another size, or differs before or after the copied pages | The copy is not used. |
| A copied page holds lines that the copy lacks, also with a few flipped bits | The copy is stale or foreign, and is not used. |
| The journal is an older state, and lacks only the copied pages | It gets all later records. |
| The journal was compacted | The copy was cleared after the rename, and before any signature left. |

A copy that was itself put back from an image is accepted if all later lines are destroyed too. Both files then equal those of an earlier power loss,
so this is a rollback of the disk, which the [restart rules](../docs/internals/consensus.md#restart) cover. A torn sector can also be [unreadable](unreadable-torn-page.md).

| Alternative | Why it was not used |
| --- | --- |
| Start each line in a new sector | It needs a new format, and a scrambled last sector would still look like a damaged synced line. |
| Replace the whole file at each append | The journal grows with the open batches, and each vote would write all of it. |
| Append to two copies in turn, and publish each through a hard link and a rename | A prototype ran. It needs hard links, and each vote waits for a sync of the directory. |
| Copy the last page after the append, off the vote's path | A signature leaves before the copy covers it, so damage to its line could pass for a torn append. |

**Cost.** Each append waits for two syncs in place of one, and each compaction for three in place of two.

**Tests.** `FileSigningJournalTest.aTornSectorDropsNoSyncedRecord` and the 100 seeded power losses of `JournalPowerLossTest` were seen failing without the fix.
That class also has each row of the first table. In the four-node case, all nodes repaired their journals and became ready in six of six restarts:
with zeros and random bytes in 512 B, and with random bytes in 4 KiB.
`RemoteSignerTest.refusesASignerThatReturnsWithAnOlderJournal` now restores both files, because its journal alone got the lost vote back.

**Since replaced.** The [padded log](append-log.md) removes this cause from the journal, the block log and the claims. `DurableLogTest` and `LegacyLogTest` replace the tests of those logs.
