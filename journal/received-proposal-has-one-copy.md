# A received proposal was lost with its node's disk

**Found by** [a model-run check of histories](history-check-0.4.md): 21 proposals had no outcome after their node's disk was wiped or rolled back.

**Cause.** `202 received` followed one sync on [one node](durable-submissions.md). A stream and a request that waits for its receipt were not affected, since their clients submit again.

| Option | Verdict |
| --- | --- |
| Wait briefly for a block, and else answer as before | It narrows the loss, but the client cannot tell the two answers apart |
| Store it on a second node | It needs a peer message and a quota. The second node can be faulty, so the loss stays within the fault model. |
| **Answer `202` only once a final block holds it, and else `503`** | Chosen. It is the only complete fix, and changes no signed format. |

**Fix.** A request waits up to 2.5 s for the block that opens its proposal. A withdrawal waits for the proposal's outcome, and evidence for its entry, since both had the same single copy.
A submission that misses that time is stored and forwarded as before, but its answer is `unavailable`, which every client already treats as an unknown result. An acknowledged one now writes nothing.
Streams, and requests that get their receipt within `wait_ms`, run no new code but one test for an empty map per block.

**Cost.** Four node processes and a Python client on five cores. Three alternating runs, each a median in ms.

| Sequential requests | Before | After |
| --- | --- | --- |
| Receipt with `wait_ms`, of 100 | 38.4, 34.1, 35.0 | 32.4, 32.9, 38.8 |
| `202`, of 200 | 3.6, 3.2, 3.8 | 12.9, 19.7, 18.4 |
| Batch of 256, of 5 | 22, 26, 36 | 66, 77, 78 |
| `submit --no-wait` of 2,000, one run | 3,200, 2,400, 2,600 | 3,300, 3,100, 3,300 |

That command has 32 requests in flight, so on a wide-area cluster it opens 32 proposals per block latency. This was not measured. Without a quorum, `--no-wait` exits with 3 for a proposal that can still open.

**Tests.** `SubmissionDurabilityTest.storedSubmissionsSurviveAStopOfEveryNode` requires `503` from a node without a quorum, which answered `202`. `aReceivedProposalSurvivesTheLossOfItsNode` stops the node at its answer.
