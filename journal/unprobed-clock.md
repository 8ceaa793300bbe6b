# A fast clock shows a future value until the next probe

**Found by** an independent model-run test of histories. A node whose clock was two days ahead returned tomorrow's value as in force: for 9.5 s
after a start, for 1 s after a step, and for ever on an observing node. Its dry runs called valid deadlines past.

**Cause.** Only the periodic clock probe could call a clock wrong, and "not measured" counted as right. Observers never probe.

**Fix.** A read barrier also sends the probe's query, so every read compares the clock with a quorum's. The offset is computed
when it is used, against the monotonic clock, so a step after the answers shows too. `PeerClocks` serves both the probe and the barrier. A dry run uses the same time.

A first attempt added the time to the barrier's answer. An independent model-run test showed that `2ccc73b2` refuses that message, so reads failed during a rolling upgrade.

**Test.** `WrongClockTest.theFirstReadAfterAClockStepIsRefused` got 200 before. `MessageCodecTest.aBarrierReplyKeepsItsReleasedEncoding` fails with the first attempt.

**Cost.** Four small messages per barrier and node in place of two, and two sorts of the answers per read that depends on the time.
