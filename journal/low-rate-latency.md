# Latency at the yearly mean rate

## Problem

At 7 proposals/s the cores are idle, yet the p99 was 311 ms in the cost model, and the target is 250 ms. The waits were set for the peak.

| Step of one proposal | Mean wait, by arithmetic |
| --- | --- |
| Linger at the accepting node | 5 ms |
| Linger at its relay | Up to 20 ms |
| To the leader; block to the voters; ballots back; block to the voters; notarize; finalize | 6 hops of 17 ms on average, 35 ms at most |
| The block interval, twice: 85 ms, of which the ballots' round trip covers 50 | About 30 and 35 ms, and more when blocks queue |
| Linger of a light node's ballot at its relay | Up to 15 ms |
| Signing, syncs, pairings and local hops | About 30 ms |

## Steps

Cost model, 64 nodes with relays and 85 ms blocks, 7/s for 100 s, one seed. Each row adds one change.

| Change | p50 | p99 | Blocks/s |
| --- | --- | --- | --- |
| Start | 222 ms | 311 ms | 9.1 |
| The interval is a mean: up to 4 blocks may follow at a quarter of it | 210 | 300 | 12.0 |
| No linger after a pause, and no relay for proposals while batches are small | 190 | 276 | 12.0 |
| A block under 2 KiB counts as half | 155 | 236 | 17.3 |

The first step gained little, against the expectation: 7 decisions need 14 blocks a second, and the mean allowed 11.7.

## The price

A decision takes 2.5 blocks and 911 B with its heads, in place of 1.4 blocks and 576 B, or about 70 GB more a year on each node. The median
core went from 5 to 9%. Half a block of that is the rest of a decided batch's ballots, which got its own block as soon as it was complete.
Letting that rest wait for the next block later gave 14.7 blocks/s, and 149 and 220 ms. On 64 machines, before these steps, the
figures were 218 and 297 ms. An operator who prefers the disk space can raise `block_interval_ms`.

At 3,000/s (64 nodes, 8 s, with Ed25519 still at 43 us in the model) the interval gives:

| Block interval | p50 | p99 | Median core |
| --- | --- | --- | --- |
| 85 ms | 296 ms | 420 ms | 31% |
| 60 ms | 266 ms | 354 ms | 33% |
| 45 ms | 237 ms | 332 ms | 36% |

The 85 ms row was 245 and 386 ms before ballot sets, checks inside the block and a longer linger; their shares were not measured. The default
is unchanged, because a shorter interval at 600 nodes needs a cheaper block first: on machines
one costs up to 18 ms of each core. Not built: light nodes that vote on ordering only when a certificate is late, one pairing product for
a block's certificates, and proposals that travel ahead of their block.
