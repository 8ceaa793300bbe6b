# One member's large proposals starved another member

Found by an independent model-run test of ordering.

**Symptom.** While one member uploaded proposals of 126 KiB, a small proposal of another member at the same node entered no block.

**Cause.** A member's proposals in flight were limited by count, so they could have 8 MiB. A leader keeps 4 MiB per node and drops the
rest, and each message listed the older queue first.

**Fix.** `InFlightProposals` orders a node's proposals by the bytes that precede them in their member's queue, and then by age. It cuts
the list at 3 MiB. Ordering by the bytes including the proposal itself was rejected, since small proposals could then starve a large one.

**Test.** `SubmissionQueueTest.aMemberDoesNotWaitBehindAnotherMembersLargeProposals`. Without the fix, the small proposal was the 39th.

**Cost.** One node has at most about 4,000 small proposals in flight. Each send sorts them.
