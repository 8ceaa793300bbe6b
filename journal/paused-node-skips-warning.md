# A paused node made `propose` discard a schedule

**Found by** an independent model-run test of clients. With one of two nodes paused, `propose` printed "no check for cancelled values" if `--timeout` was 6 s, or if the other node took 1 s.

**Cause.** The [wait for a confirmation](deadline-waives-confirmation.md), three quarters of the timeout, began at the first answer. If that took over a quarter, the call ended first.

**Fix.** That wait counts from the last of the open requests to the other reachable nodes. They still get three quarters of the longest timeout, so a slow node cannot shorten it.

**Test.** `ConfirmedListsTest.acceptsASlowAnswerWhileTheOtherNodeIsPaused` failed without the fix. One rerun with real processes printed the warning in all three cases.

**Cost.** After a slow first answer, a silent node has less time in total than before.

## After an earlier call

An earlier call of the command with its whole timeout raised that wait to its cap of 5 s, which was also the check's timeout. That is now 7 s, so without a quorum a submission waits 2 s longer.
`ScheduleCommandsTest.warnsOfACancelledValueIfANodePausesAfterAnEarlierCall` failed without that.

By reading, a `--timeout` below about 3 s, or 11 s after an earlier call, leaves the check too little time to wait for a paused node. It then prints its notice, as the manual says.
`ScheduleCommandsTest.knownIssueAShortTimeoutSkipsTheCheckIfANodePauses` shows that at 10 s. A wait that follows the timeout of its own call
[let a slow node avoid its confirmation](deadline-waives-confirmation.md).

## Under rules version 4

Schedules have proofs, so the check takes the first valid answer, and waits for no second node. `ScheduleCommandsTest.checksForCancelledValuesWithinAShortTimeoutIfANodePauses` pauses the first URL and the second.
