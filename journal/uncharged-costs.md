# Costs that still exceed their targets

`UnchargedCostTest` and `InboundLimitsTest` have a test for each of these but the last, which passes while the issue exists.

Writes to long schedules have [their own entry](long-schedules-delay-blocks.md).

| Issue | State |
| --- | --- |
| A voter's tokens do not cover a ballot on every open page within the 5 s margin | The tokens are rules. A node that votes at the opening is not affected. |
| A manual request on 1,000 large proposals takes about 3 s if the policy has a board | It judges each again. Without a board it now takes 0.4 s. A verdict that read nothing from the ledger could be kept. |
| One ballot copies its page's whole tally, so memory exceeds the target of 768 MB | Not attempted. Rows could be shared between versions of a tally. |
| A client verifies an abridged chain of epochs twice, and a file ends at 256 MiB | A node now [reads only the page that it sends](long-chain-exhausts-heap.md). The second pass derives the snapshots that a receipt needs, so skipping it needs another interface of the verifier. Not attempted. |
| Each frame of a light leader waits for a frame of every flooding peer | Not attempted; [the transport must learn the peers' roles](many-flooding-peers.md) |
| At 2 Mbit/s per link, 64 proposals of 120 KB had no outcome for over 120 s, in one run | Not reproduced. A block's size ignores the bandwidth. |
