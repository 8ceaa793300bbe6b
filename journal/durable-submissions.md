# A received submission was lost when its node stopped

**Problem.** `202 received` meant that the `Outbox` held the submission in memory. After `--no-wait` or plain HTTP nobody submits again, so a stop
before the opening block lost it, also a clean one. Withdrawals and evidence had the same answer. The fix must not slow the path from submission to receipt.

| Option | Verdict |
| --- | --- |
| Answer once a final block holds it | Not built. It needs no file, but `--no-wait` would wait for a block, and fail whenever the ledger has no quorum. |
| Sync everything that enters the `Outbox` | Not built. Streams carry the main load, and their clients resubmit anyway, so every block would get syncs that protect nothing. |
| A RocksDB table, as for manual votes | Not built. A third instance costs memory, threads and descriptors for data that lives for a block. |
| Sync only what is about to be answered with `202` | Chosen |

**Design.** The replica forwards the submission first. `SubmissionStore` then appends it to an `AppendLog`, where concurrent requests share a sync.
A stream, and a request that gets its receipt within `wait_ms`, write nothing. The log records no removal, since a second submission of a settled input
changes nothing. A commit releases its proposals from memory. One paced loop, of 256 submissions per 50 ms, covers a restart, a drop from the `Outbox`, and the
race between a commit and the store: it submits again, and releases what the ledger holds or refuses.

**Measured.** Four node processes and a Python client on three cores, on a host with a load average of about 50. Three alternating runs of `5e317613` and `603c2403`, in ms.

| Sequential requests | Before | After |
| --- | --- | --- |
| Receipt with `wait_ms`, p50 of 100 | 46.3, 45.6, 45.8 | 48.7, 45.4, 52.1 |
| Their maximum | 67, 84, 70 | 101, 79, 96 |
| `202`, p50 of 500 | 2.0, 1.5, 2.5 | 3.1, 2.4, 3.1 |
| `202`, p99 | 15, 17, 24 | 34, 23, 27 |
| Batch of 256, median of 5 | 31, 56, 27 | 42, 34, 69 |
| Decided of 200 received, after a SIGKILL of every node | 0, 0, 0 | 200, 200, 200 |

An acknowledgment costs about 1 ms more. The log file did not exist after the requests with receipts, so that path wrote nothing. Its ranges overlap, but two of
three runs were slower, and these runs cannot rule out a few milliseconds. The stream at the peak was not measured.

**Tests.** `SubmissionDurabilityTest` failed without the store. `SubmissionStoreTest` covers the limit, the rewrite and a failed write.

**Limits.** One disk holds the copy. A node outside the snapshot keeps its submissions and cannot forward them. A proposal that is submitted again after a restart can pass
before its stored withdrawal reaches a block.

## A withdrawal while the holder is stopped

`withdraw` answered `not_open` with exit code 1 while a stopped node held the received proposal. A member could take that for "nothing can happen", and the proposal then opened and passed.

| Option | Verdict |
| --- | --- |
| Record a withdrawal of an unknown ID in the chain | Not built. It needs a rule change, and state for 30 days per ID that anyone may invent. |
| Store it on the node that was asked | Not built. A mistyped ID would get `202`, and the proposal can still pass before the withdrawal reaches a block. |
| **Repeat it until the timeout, and then report an unknown result** | Chosen. No node can know what a stopped one holds, so that is the only true answer. |

A refusal is final only if a tally showed the proposal before it, so another member's key still fails at once. The API's `not_open` was already documented as conditional.

**Test.** `ReceiptCommandsTest.withdrawWaitsForAProposalThatAStoppedNodeHolds` got exit code 1 without the change.

**Cost.** A mistyped ID takes the timeout, and exits with 3.
