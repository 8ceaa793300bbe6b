# A backup inside a long run without heads cannot be restored

**Found by** an independent model-run test of the storage fixes, on an archive from which it had removed heads. `backup` of a node that was catching up exited with 0,
and `audit` then called the backup invalid.

**Cause.** Since `14a3890e` a node stores such a run before its head. The audit ignores a tail without a head only up to 9,216 blocks, and `backup` copies any tail.

**Open.** No fix has been tried. Ending the audit at the last head would also call an archive valid whose heads were removed, so `backup` should end there.

**Test.** `AuditorTest.knownIssueALongTailWithoutHeadsInvalidatesABackup`.
