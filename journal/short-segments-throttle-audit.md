# One node throttled an audit with short segments

**Found by** a model-run review of the fix for short pages, and reproduced with two stub nodes.

**Symptom.** The first node answered each request with one block, and stayed preferred.

**Cause.** Any valid segment counted as a success.

**Fix.** A segment that ends below the verified head and inside its epoch, with under 512 blocks and 1 MiB, demotes its node for a minute. The client still uses it,
since an honest node can lack the next block.

**Test.** `AuditFollowTest.asksAnotherNodeAfterASegmentOfOneBlock` failed without the fix.

**Limit.** `getBlocks` without a verified height cannot tell a short segment from the end of the chain, and demotes nobody.
Demoting after every short segment was not built: a client that follows the chain would demote each honest node in turn, for its other calls too.
`SegmentFetchTest.knownIssueAShortSegmentDemotesNoNodeWithoutAVerifiedHeight` shows it.

## Under rules version 4

After a short segment, `getBlocks` reads the newest head in the background, and a later short segment below it demotes its node. See `ComparedReadsTest.leavesANodeThatSendsOneBlockPerCall`.
