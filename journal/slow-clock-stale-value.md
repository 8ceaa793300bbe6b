# A slow clock returned a replaced value

**Found by** an independent model-run test of failures that other systems have reported. A node whose clock was 2 h behind returned the old
tariff, or no value, although it held final blocks from after the new one's effective time.

**Cause.** The routes for values, keys, histories and schedules took the present from the wall clock alone.

**Fix.** They share `PresentTime`, which is at least the last block's time. While the clock is known to be wrong, it refuses with 503 if
the key's highest version has a later effective time than that. Other keys need no clock and are still answered. Nothing else was tried.

**Test.** `WrongClockTest.answersByTheLedgersTimeOrRefuses`, on five nodes in one process.

**Real processes**, one run each. The case and its control pass.

**Cost.** One more call to the replica thread per such request. Not measured. A node notices its clock only at its next probe, and until
then only the lower bound holds.
