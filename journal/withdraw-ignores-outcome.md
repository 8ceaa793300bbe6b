# `withdraw` timed out although it had the outcome

**Found by** an independent model-run test of clients. It is a regression of [the confirmation by a second node](one-node-believed.md).

**Symptom.** With one of two nodes paused, `withdraw` of a decided proposal exited with 3 after its whole timeout, in place of 1.

**Cause.** The command waited for its submission, whose `not_open` needs a second node, and ignored the receipt that it had verified meanwhile.

**Fix.** A verified outcome ends the wait for the submission.

**Test.** `FaultyNodeTest.withdrawReportsAnOutcomeWhileTheOnlyOtherNodeIsSilent`, which failed without the fix.

**Cost.** None known.
