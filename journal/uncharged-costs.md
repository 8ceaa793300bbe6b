# Costs that still exceed their targets

`UnchargedCostTest` and `InboundLimitsTest` have a test for each of these but the last, which passes while the issue exists.

## A turn's time grows with the schedules that it writes

On RocksDB with a node's settings, 4,096 keys with 365 versions each:

| us per key | 0.4.0 | [With segments](long-schedules-exhaust-heap.md) |
| --- | --- | --- |
| Append a version, in six blocks | 257 to 295 | 243 to 305 |
| Cancel the schedule | 241 | 155 |

The rules charge 7 units for either length, so a turn of the main queue takes about 1.1 s, and all four sources 3.2 s. Such blocks miss the leaders' first timeouts, as the earlier stall on random keys
is supposed to have done. Four real nodes on four shared cores took 259 s for 74 such proposals of 2,048 keys, with 90 nullify votes at one node and no exit. That build read each schedule twice.
[The timeout's cap now grows](timeout-cap-stops-chain.md), so a slow turn no longer stops the chain for good.

The main queue is first in, first out, so in that run another member's proposals waited for 28, 96 and over 120 s.

| For the next rules version | Remark |
| --- | --- |
| Charge a change `earlier_count / 8` more | The count is in the hashed leaf. 400 versions then cost 57 units, and a turn about one such proposal. |
| One queue per member, served in turns | A page can hold several members' proposals, so a queue must name positions |

Without new rules, a leader could delay the records that decide a costly page until the queue is empty. That risks their deadlines, and was not tried.

## The others

| Issue | State |
| --- | --- |
| A voter's tokens do not cover a ballot on every open page within the 5 s margin | The tokens are rules. A node that votes at the opening is not affected. |
| A manual request on 1,000 large proposals takes about 3 s if the policy has a board | It judges each again. Without a board it now takes 0.4 s. A verdict that read nothing from the ledger could be kept. |
| One ballot copies its page's whole tally, so memory exceeds the target of 768 MB | Not attempted. Rows could be shared between versions of a tally. |
| A client verifies an abridged chain of epochs twice, and a file ends at 256 MiB | A node now [reads only the page that it sends](long-chain-exhausts-heap.md). The second pass derives the snapshots that a receipt needs, so skipping it needs another interface of the verifier. Not attempted. |
| Each frame of a light leader waits for a frame of every flooding peer | Not attempted; [the transport must learn the peers' roles](many-flooding-peers.md) |
| At 2 Mbit/s per link, 64 proposals of 120 KB had no outcome for over 120 s, in one run | Not reproduced. A block's size ignores the bandwidth. |
