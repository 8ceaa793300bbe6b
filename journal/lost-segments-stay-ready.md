# A node without its segment files was ready at once

**Found by** an independent model-run test of storage.

**Symptom.** Four nodes lost `segments/` in turn and kept `index/`. Each was ready within seconds, with almost none of its 200 MB. After the fourth, no node had the receipt of a confirmed decision.

**Cause.** Nothing compared the index's heights with the files. Readiness considered only the gap before a checkpoint.

**Fix.** A start, and [each repair pass](segment-lost-while-running.md), looks up the last held block before each file and at the tip in the footers. A missing one is reported as damaged,
so the node fetches the run and confirms nothing after it. Until then it counts as a gap: the node is ready only if over two-thirds of the weight confirm the history.

**Cost.** A start reads the footer of each file. If no peer has the lost blocks, the node keeps voting but is not ready until one is restored from a backup.

**Test.** `StorageMaintenanceTest.lostSegmentsAreUrgentUntilTwoThirdsConfirmThemOrTheyAreFetched`; all five cases were seen failing without the fix.
With it, the four nodes kept the history in one run of one.
