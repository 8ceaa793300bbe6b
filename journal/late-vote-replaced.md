# An acknowledged late no was recorded as yes

Found by an independent model-run test of voting. With the signer down, `ballots vote no` returned `late`, and the chain recorded the yes of the rules.

**Cause.** Five seconds after the outcome, the node assumed that no automatic choice was in flight.

**Fix.** The policy thread asks the replica, which checks its memory and journal, and then reads the chain again. The interval is gone.

**Test.** Seen failing without the fix: `PolicyEngineTest.lateVoteIsRefusedWhileTheReplicaHoldsAnUnrecordedChoice`, in which a fixture plays the replica.

**Cost.** The policy thread waits for the replica and reads the decision once per such vote.
