# A backlog delayed the ballots on old proposals after a boundary

Found by an independent model-run test of the ledger. Behind 32,000 proposals of 16 KB, a proposal with enough votes expired 8 s after a
boundary, and the operator's routes answered 503 meanwhile. By reading, frequent boundaries starved the oldest proposals in the same way.

**Cause.** Each epoch visited its batches newest first, at a pace that counted the bytes of values which the visit does not read.

**Fix.** Every other visit takes the batch with the first deadline, and the signer puts those ahead of the rest of the backlog. The pace
counts positions. The operator's routes wait only for batches that this process has never shown to its policy.

**Tests.** Seen failing without the fix: both tests of `BacklogOrderTest`.

**Cost.** Recent batches get half of the visits. Speed was not measured.

**Still open.** A backlog whose deadlines all fall within its own walk can still expire. In the simulator, 375 of 7,000 proposals that were submitted 60 ms apart did, with a boundary under 6 s before their one deadline
(`CarriedBacklogTest` has 8,000). A faster walk would only move that bound, and was not tried. A fix needs ballots that outlast a boundary, which changes signed bytes.
