# Deferred ballots

## Problem

Every webhook response and manual vote made the replica ask again about every blank position, and a sweep walked all open
proposals every 5 s. Each deferral held its proposal. A review measured the results.

| Load | Result |
| --- | --- |
| 30,000 to 45,000 proposals of 16 KiB await manual votes | All commits stop, even after a restart |
| A webhook hangs for 60 s and then answers | Almost no commit for 25 s |
| A webhook needs 1 s per request | At most 1,000 proposals a second, with one request in flight |
| A webhook answers after the outcome | The answer is dropped |

## Where a backlog lives

| Option | Result |
| --- | --- |
| A database of awaiting proposals | Two writes and two deletes for each proposal that a webhook answers 100 ms later, or a second tier in memory. It must also agree with the ledger after a power loss. |
| **Positions in blocks** | Chosen. The ledger has the proposals on disk and an index by ID. The policy keeps a state byte and a reason index per position, and rebuilds them after a restart. |

Only the operator's votes cannot be recomputed. They were one file, rewritten for each vote, and a map in memory; now they are
a RocksDB instance that the first vote creates. A slow scan casts a stored vote again if its proposal was decided without it,
which happens when a node stops between the acknowledgement and the block.

The replica thread evaluates the rules once, on a new block, and passes the blank positions on when that block is final. For a
block that is final already, as all are after a restart, it reads nothing. The policy thread first evaluated a deferred proposal
again, and a third time for the webhook's request. We expected that to be negligible; [it was not](webhook-path.md).

## Answering later

| Option | Result |
| --- | --- |
| The webhook calls the operator's route | Needs the token and an inbound path, and a barrier and a sync for each call. It stays the way for people. |
| A streamed response | Holds a connection for each block for seconds: about 100 per node |
| Omit, and be asked again | Works, and adds up to 5 s |
| **`later`, and one long poll** | Chosen. A lost poll may have held any answer, so a failed one repeats all promised proposals. |

A webhook with one thread must keep working. With 32 requests in flight and 100 ms for each, its queue would exceed the 2 s
timeout. A limit that follows the response time overshoots, because that time reflects the limit of a round trip earlier. So
version 1 files get 4, which carries 4,000 proposals a second at 1 s each, and a failure halves the limit.

Under the old rule, any failure paused all requests for 500 ms. With a lognormal response time (p99 1 s), 0.12% of requests exceed
the default timeout, so at 30 requests a second that would be a pause every half minute. Now only a failure with no success since
its request began counts as an outage.

## The HTTP client

A node makes an estimated 55 requests a second under the delayed pattern, so the cost per request matters more than that per proposal.
We first expected the repeated block reads to dominate. The profile showed the JDK's client, which passes each request through
four threads. The table shows one node of four at 1,000/s, with both networks running at the same time on an overloaded
machine, so only the ratio is a result. The second build also sends repeats twice a second instead of ten times, does not
intern the IDs of a response, and has a few minutes of other changes.

| Build | HTTP threads, cores | Policy thread | Replica thread, for scale | Resident MB |
| --- | --- | --- | --- | --- |
| JDK client | 0.111 | 0.032 | 0.318 | 370 |
| One Netty event loop | 0.033 | 0.032 | 0.327 | 355 |

A separate benchmark of the two clients was useless: it measured the whole process, whose compiler took most of the time (1.0 and
1.9 ms per request against 1.7 and 1.8). Running the JDK client's tasks on the calling thread would have put name lookups
outside the timeout.

## Checks on four nodes

The machine was overloaded, so these are counts and sizes only.

| Load | Result |
| --- | --- |
| 65,839 proposals of 16 KiB await manual votes | 200 of 200 proposals of another member commit. The nodes then hold 326 to 346 MB. |
| 120,000 proposals await a webhook that hangs and then answers | All are decided, and every proposal of another member gets its receipt |
| A version 1 webhook that needs 1 s, at 3,000/s | 44,910 of 44,910 verified; 2,888 decisions a second in the measured 15 s |
| 1,000,000 proposals await manual votes | The live heap grows from 17 to 55 MB, and resident memory from 255 to 436 MB. The second figures follow the burst that submitted the backlog, so they overstate its cost by an unknown part. Listing and voting on 1,000 at offset 900,000 work, and the votes survive a kill. |
