# An epoch's first step checks all waiting claims

**Found by** seed 202918 of a sweep at `12280c12`, which broke the invariant `WORK` with 598 signature checks.

**Cause.** Faulty nodes can queue 8 MiB of claims for the next epoch, and the step that started the epoch compared all of them.

**Fix.** A step takes 64 of those messages.

**Test.** `LaterClaimsTest` failed before.

**Cost.** 1 ms of delay per 64 waiting messages.
