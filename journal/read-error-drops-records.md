# A transient read error at a start drops claims and blocks

**Found by** an independent model-run test of storage.

**Symptom.** Real nodes started once while reads of one file failed, and again without a fault.

| File | Result |
| --- | --- |
| `claims/pending`, on a node that held one half of a double vote | No offense entry in 35 s. |
| The block log, on all nodes, after a power loss before the ledger's sync | No node served the confirmed decision, and the next proposal failed. |

**Cause.** The [repair of unreadable torn pages](unreadable-torn-page.md) replaced every page whose read failed, also one that no append can have torn.
The file's records then ended at that page. The original remained as `*.unreadable`, but no start read it.
An unreadable page copy also passed for a missing one, so a torn page lost its repair. In the signing journal, that could drop synced lines.

**Fix.** The page copy now marks the end of the synced records. The block log writes it before it reports a block as durable, and both logs write one before
the first append to a file. A start and a rename delete it. Only the copied page and later ones are replaced.

| Unreadable | A start |
| --- | --- |
| The copied page, or a later one | Repairs the file. |
| Any other page of the block log, the claims or the journal | Stops, and keeps the file. |
| The copy for claims or the journal | Continues if the log is intact, since a power loss tears only one of the two. Otherwise it stops. |
| The copy for the block log | Continues, and keeps the copy and the log for later starts. A torn page looks like the end of a reused file, so the start cannot tell which was torn. |
| A page of a segment | Keeps the original as an [orphan](read-error-truncates-segment.md). |

Reading a kept original at later starts was rejected for claims: the node would run without them until a restart, and they expire.

**Cost.** A vote waits for two syncs of the block log in place of one, and for a third once per 4 MB. Replacing the pending claims syncs the directory once more. Neither was measured.
A permanent bad sector in these files stops every start until the operator [moves the file](../docs/operators/storage.md#read-errors).

**Limit.** With an unreadable copy, a journal whose zeroed page starts exactly at a line looks intact. That equals a rollback of the disk, which the restart rules cover.

**Tests.** `TransientReadErrorTest`, with a fault-free control; 14 of its 24 cases were seen failing without the fix. Both cases of the first table failed on real nodes before the fix, and passed with it and without the error, in one run each.

**Since replaced.** The [padded log](append-log.md) removes this cause from the journal, the block log and the claims. `DurableLogTest` and `LegacyLogTest` replace the tests of those logs.
