# A received proposal is lost with its node's disk

**Found by** [a model-run check of histories](history-check-0.4.md): 21 proposals had no outcome after their node's disk was wiped or rolled back. It is open, and no fix has been built.

**Cause.** `202 received` follows one sync on [one node](durable-submissions.md). A stream and a request that waits for its receipt are not affected, since their clients submit again.

| Option | Remark |
| --- | --- |
| Wait briefly for a block, and else answer as today | It narrows the loss, but the client cannot tell the two answers apart |
| Store it on a second node | It needs a peer message and a quota. The second node can be faulty, so the loss stays within the fault model. |
| Answer `202` only once a final block holds it, and else `503` | The only complete fix. It changes no signed format, and makes the store unnecessary. |

The last option changes what programs get. A sequential client would wait for a block instead of about 3 ms; a receipt, which takes two blocks, took about 48 ms on four nodes.
Without a quorum, `--no-wait` would exit with 3 for a proposal that can still open, instead of leaving it with the node.

**Test.** `SubmissionDurabilityTest.knownIssueAReceivedProposalIsLostWithItsNodesDisk`.
