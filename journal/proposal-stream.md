# How receipts reach a client

## Problem

The busiest node takes 600 proposals a second on one core, next to consensus. When all 600 sheets differ, the ballots behind one
block are 80 KB, and every receipt of that block needs most of them.

## Options

Only the last was built, so the figures for the others are arithmetic.

| Option | Cost at 600 proposals/s and 12 blocks/s | Other faults |
| --- | --- | --- |
| One JSON receipt per request | 48 MB/s of ballots before hex doubles them | One connection per waiting proposal |
| A batch request whose response waits for all outcomes | 80 KB per request and batch | One open proposal holds back the rest |
| Submit, then poll for bundles | 1 MB/s | A round trip after each commit; a paused node looks like a quiet one |
| A WebSocket on which the node pushes one bundle per commit | 1 MB/s | Not plain request and response |

JSON stays for everything else, and for members who send a few proposals. Only a receipt ends the client's retries. The stream first
sent no acknowledgement; it now does, so that a [standby](standby-node.md) can hide a stall.

## Threads

The replica thread only looks each decision up in a hash map. Signatures are checked on one intake thread, which waits for the
replica after each group of 256, so that a backlog stays in the fair queue, where it can be refused cheaply. Bundles are built on
one receipt thread, one per connection at a time. Queries run on virtual threads, and at most one is queued at the replica.

CPU per proposal, summed over six nodes at 2,000 proposals/s after 20 s of load, on an overloaded 32-core machine: I/O 205 us,
intake 183 us, receipts 85 us. The Ed25519 check, 43 us on an idle machine, is the floor. The rest was not profiled.

## Refusals need a barrier

A node that lags would call a new member unknown, and a retry of a decided proposal late. Both are claims about absence, so the
intake repeats them after a read barrier. Other refusals need no state and are immediate.

## Queries: a wrong guess

The slowest request per item was a filtered page: 1,000 entries of one member took 85 ms, against 13 ms for 1,000 consecutive
ones. Each scattered entry needs its own inclusion path, so we shared one reader between the paths. Alternating runs, medians of
31 requests: 90, 103 and 91 ms before; 99, 108 and 82 ms after. A profile then showed 73% of the samples in the search, mostly in
decoding whole block bodies to take one proposal from each, and 23% in writing JSON. The change was dropped. An offset table per
block would remove most of the search's cost, and was not built.

`list` spends about 160 us per entry in the client, 70% of it in strict JSON parsing, with no single hot spot.

## Files of proposals

- Concurrent proposals have no order, so two rows for one key could end with the earlier value. A row now waits for the previous
  row of its key. Refusing such files would have been simpler, but a history of one tariff is a natural file.
- In the C locale the JVM replaced each non-ASCII byte of `--key` and `--value` by U+FFFD, and the command signed the result. The
  launcher now selects C.UTF-8 there, and the commands refuse that character in those options.

## A flooding member

Four nodes and the load shared three cores. One member posted 20,000 proposals/s to one node for 30 s, and another 10/s
to the same node (p50 0.16 s without the flood). The fair queue ended at that node: the leader took its proposals in
order, so the second member's also waited 1.5 s, and the delay limit then refused them.

| Version | Second member | Flooding member |
| --- | --- | --- |
| One queue per sending node (one run) | 29 of 300 refused; p50 1.18 s for the rest | 429 in 16 to 17 ms at p50 |
| Members take turns at the leader, and a small backlog is not refused (two runs) | None refused; p50 0.84 and 0.97 s, p99 2.0 and 1.4 s | 429 in 13 to 23 ms at p50, and up to 1.7 s at p99 |
