# A long run of blocks without a head could not be served or restored

Predicted in [catch-up.md](catch-up.md), and listed by an independent model-run review. A stall that notarizes blocks and finalizes none leaves such
a run. So does a peer that serves each segment with a later head, since the receiver then stores none.

**Symptom.** With over 9,216 such blocks, a returning node and a backfill never advanced, `audit --node` exited with 3, and the audit of
a directory, which `restore` uses, refused the valid chain.

**Cause.** A segment had to reach a head within 8,192 headers, and the auditor held back every block until its head.

**Fix.** A node serves a truncated segment, and [further requests](../docs/internals/fast-sync.md#blocks-far-from-a-head) prove its last part.
No format changes; an earlier release refuses such a segment as it did the empty answer. A higher limit was rejected, since a stall has no longest duration.
The auditor executes a long run before its head, and fails if none follows.

**Tests.** These failed before the fix: `CatchUpFaultTest.aNodeFetchesMoreBlocksWithoutAHeadThanOneReplyLinks`,
`LedgerSyncTest.backfillsALongRunWithoutHeadsFromADiskStore`, `AuditFollowTest.auditsALongRunWithoutHeads` and
`AuditorTest.auditsALongRunWithoutHeadsIfAHeadFollows`. `SegmentVerifierTest` tries forged links.

**Real processes**, one run. The heads of blocks 50 to 9,500 were removed from the files of three nodes, and the fourth lost its ledger. With `2ccc73b2` its
backfill stayed at block 49 and both audits failed. With the fix all three succeeded.

**Cost.** Each segment of such a run carries 8,192 headers, and its server reads as many blocks. Other segments are unchanged.
