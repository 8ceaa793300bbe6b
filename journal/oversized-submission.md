# A node exited when it resent over 12 MiB of proposals

**Found by** independent model-run tests of ordering and of the ledger. A node with 117 accepted proposals of 126 KiB exited at a change
of leader, and lost them.

**Cause.** `ProposalOutbox` cut messages at 256 proposals of any size. Its queue holds 16 MiB, and a frame 12 MiB.

**Fix.** A message also holds at most 256 KiB of proposals. Nothing else was tried.

**Test.** `SubmissionQueueTest.resendsAFullQueueOfTheLargestProposalsWithinTheMessageLimit`. Without the fix it failed with
"message has 15018954 bytes". The simulator already checked the limit, but no test filled a queue with large proposals.

**Real processes**, one run each. The case and its control pass. A backlog at 21 nodes closed no connection, but by arithmetic about 200
senders could still exceed a leader's 48 MiB for incomplete frames.

**Cost.** More frames where proposals average over 1 KiB. Not measured. No format changes.

**Related.** Later fixes limit [the bytes in flight to a leader](backlog-resend.md), and [each member's share](flood-starves-member.md).
