# A node that was 21 s behind answered ready

**Symptom.** `/v1/ready` gave 200 in two of four resumes after a pause.

**Causes,** both by reading. The phase was read before the barrier, whose replies show the lag. And a barrier that timed out still passed if any block had committed meanwhile,
which holds during every replay.

**Fix.** The faults are checked again after the barrier. A commit stands in for a barrier, also in a stream's pong, only if its block is at most 4.5 s old.

**Tests.** `ReadinessTest.aFaultThatStartsDuringTheBarrierIsReported` failed without the fix. `commitsOfOldBlocksDoNotStandInForABarrier` covers the second rule.

**Real processes.** Three pauses of 15 s, among four nodes under a light load, did not reproduce the symptom. At the first 200 the newest block was 0.4 to 0.9 s old before the fix, and 0.0 to 0.2 s after it.
