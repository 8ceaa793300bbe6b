# The cost of the webhook path

## Problem

Under the delayed pattern at 3,000/s, the rules and the webhook took 65 ms of a node's core per second at 600 nodes, against a
budget of 40. A profile of the heaviest of 126 one-core nodes, at 7 blocks a second, had 37 ms:

| Step | ms per second |
| --- | --- |
| Three evaluations of the rules: on the replica thread, after the commit, and for the request | 13 |
| A JSON tree per request, and its text | 6 |
| A JSON tree per response | 4 |
| TLS, HTTP and two threads | 6 |
| The rest | 8 |

Under overload it was far more, because each repeat decoded its block from the disk again: 7.3 of the policy thread's 9.5 KB of
allocation per proposal, on five nodes at 3,000/s.

## Roofline

An item has about 450 bytes and an answer 75. A node sends about 20 requests and 22 polls a second.

| Work | Floor per unit | ms per second |
| --- | --- | --- |
| One evaluation of five rules by the CEL library | 0.5 us | 1.5 |
| Copy, escape and encrypt an item | 0.7 us | 2 |
| Parse and look up 1.3 answers | 0.4 us | 1 |
| A request: two wake-ups, a write, a read, TLS records and HTTP headers | 125 us, as the server measures it | 5 |

That is about 10 ms, half of it per request.

## Changes

`WebhookBenchmark` times the steps in a warm loop. The other figures are profiles of five nodes that each had one core of a loaded
machine, so they are good for proportions only.

| Change | Effect |
| --- | --- |
| A verdict that read nothing from the ledger goes with its position to the policy thread and the request | One evaluation of three remains. Rules that read `current_*`, `now_ms` or `offenders` are evaluated as before. |
| Items are streamed into a reused buffer, and responses are parsed without a tree | It came with the limit in bytes, and was not measured alone |
| The policy thread is the connections' event loop | An answer passes one thread boundary on its way to the replica, not two. Not measured alone. |
| Proposals are read by position from the packed batch | The policy thread allocates 2.6 KB per proposal, not 9.5 |
| A value is decoded only if a rule reads it | 0.3 KB less per evaluation, on the replica thread |
| Values are escaped from their bytes, under field names that are encoded once | An item takes 0.8 us, not 1.2 to 1.5 |

In the warm loop a proposal now costs 0.5 us for the rules, 0.8 for the request and 0.3 for the response: 5 ms per second.

On 126 one-core virtual machines, in the first 25 s of the pattern, one run each:

| Blocks per second | Policy thread by the kernel's count, median node | By the profiler, one light node |
| --- | --- | --- |
| 10, before the last change | 43 (24 to 72) | 22 |
| 21 | 50 | 38 |

The rules on the replica thread add about 5. So the budget of 40 is missed there. The profiler's timer misses short bursts; the
37 above are its figure too, at a third of the blocks. The profile is flat: 16 of the 38 ms are per request, in Netty, TLS and
system calls, 8 read and write the items, 5 apply the answers and 3 parse them. We attribute the gap to the warm loop to code that
the optimizing compiler has not reached and to cold caches after each wake-up, and did not separate the two.

## The whole node

Five nodes with weights of 24, 24, 24, 24 and 4, each on one core of an otherwise idle AMD EPYC machine, with a loopback webhook
without TLS and 100,000 proposals awaiting manual votes. Commit `a5e6ca10` includes the work on all other paths. In three runs of
40 s at 7,000/s after 25 s of the same load, no proposal failed. The p99 from the deciding answer was 277, 282 and 305 ms, and
the median node used 127 to 130 us per proposal, against 106 to 114 under unanimous votes.

Single runs on a loaded machine and earlier commits: 9,000/s offered gave 7,660 decisions a second, with no gap over 150 ms, and
an epoch change at 3,000/s left a gap of 93 ms.

## What we did not do

| Option | Why not |
| --- | --- |
| Arrays per batch in place of a question object per proposal | A heap histogram at 3,000/s has 3,750 live questions of 144 bytes, with their map entries: 0.5 of 77 MB. Arrays for whole batches would live as long as their slowest answer, and proposals with several changes would need a second mechanism. |
| Cache or compile the rules | One evaluation is 0.1 ms per block of 150 proposals |
| Ask before the block is final | It would save one round of votes in the raw latency, and show webhooks proposals with forged signatures |
| Poll every 100 ms in place of 20 | It would save an estimated 4 ms per second and delay promised answers, which the benchmark would not show, since it counts from the moment at which an answer is sent |
| Space new requests 50 ms apart | Large clusters have no more blocks than that |

## A node that catches up

It commits old blocks in which every proposal looks open, and used to send them all as new ones, oldest first. The proposals that
needed its vote waited behind those that the next block decided.

| Option | Verdict |
| --- | --- |
| Ask nothing while the replica lags | A node that always lags would never vote |
| Ask nothing about old blocks | A clock that is ahead would silence the node |
| **An old block waits 300 ms and joins the backlog, where open proposals go before decided ones** | Chosen. A wrong clock costs only that wait. Decided proposals get 4 requests a second. |

A restart is still expensive with a large backlog. Evaluating 100,000 awaiting proposals took a cold node 3.7 s of CPU time,
and five nodes that all restarted into 3,500 proposals/s decided 870/s in the first 10 s, against 2,280 without the backlog (one run
each). Storing the verdicts would avoid it, and is not built.

## The benchmark's server

600 nodes send it 1.8 million items a second. `WebhookServerBenchmark` gives its thread CPU time per node and second, over TLS,
with 20 requests and 21 polls a second.

| Version | 150 proposals per request | 15 |
| --- | --- | --- |
| Each node's answers on one of eight threads, late answers in a heap | 16.7 to 17.3 ms | 10.2 to 10.7 |
| Each request on its connection's thread, one thread per 25 nodes, late answers in lists by tick | 9.6 to 10.6 | 5.6 to 5.8 |

That is about 125 us per request and 1.5 us per proposal. We expected the JSON parser to dominate; it was a sixth.

At 600 nodes, six hosts of five cores were at 0% idle for the first 20 to 30 s of the pattern: 1.9 cores for the server, 1.3 for the
compiler, and the rest for 170 MB/s of traffic. Slow answers made each node open more connections, and 376 nodes had requests time out
after 10 s, so that run measured the server. A webhook host of a scenario run now loads a scratch server first. Give it eight cores per 70 nodes.
