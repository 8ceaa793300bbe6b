# A backup inside a long run without heads could not be restored

**Found by** an independent model-run test of the storage fixes, on an archive from which it had removed heads. `backup` of a node that was catching up exited with 0,
and `audit` then called the backup invalid.

**Cause.** Since `14a3890e` a node stores such a run before its head. The audit ignored a tail without a head only up to 9,216 blocks, and `backup` copied any tail.

**Fix.** Both first find the last head, and end there. They still read the tail for damage. Changing only `backup` was rejected: existing backups and the
node's own directory would stay invalid. An archive whose last heads were removed is now a valid shorter one, as it is if those blocks are removed and the file is sealed again.

**Test.** `AuditorTest.anAuditAndABackupInsideALongRunWithoutHeadsEndAtTheLastHead` failed without the fix.

**Real processes**, one run. The backup during the catch-up kept its 13 blocks, and was valid.

**Cost.** The last file, or the whole tail, is read twice. The next backup copies the blocks that this one left.
