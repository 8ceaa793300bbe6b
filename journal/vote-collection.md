# Vote collection and pipelining

## Problem

A commit takes two vote phases. Through the leader, each phase crosses regions twice (up to 70 ms), and puts 600
messages on the busiest node.

## Options

Simulated with the cost model: 600 nodes, 3,000/s, unanimous, a block every 62 ms, one seed each. The model has no
garbage collection or compilation, so it is about half as slow as machines are.

| `vote_routing` | p50 / p99 in ms | Why |
| --- | --- | --- |
| `LEADER` (and one backup) | 2,349, 5% unanswered | 1,200 more messages in and 1,200 out per view saturate the leader |
| `HEAVIEST_NODES` | 510 / 1,738 | 173 nodes each send and receive 346 votes per view and verify their own aggregates |
| **`ZONE_COLLECTORS`** | 253 / 385 | One wide-area hop and one local hop per phase; 12 messages per voter and view |

The two routings that lost were removed. The last commit that has them is `c5ecb29`.

Collectors change with each view and vote kind, so a dead one delays one view, and the next finalization covers it.
On machines, a finalization follows its notarization by 54 ms at the median.

## Pipelining

| `pipeline_depth` | Unanimous | Blocs | Independent |
| --- | --- | --- | --- |
| 4 | 253 / 385 | 423 / 802 | 549 / 1,046 |
| 1 | 277 / 350 | 345 / 425 | 377 / 466 |

The expectation was that a deep pipeline always helps. It helps the median only while cores are free. When they are
not, waiting for each notarization makes blocks fewer and larger, which is cheaper. On machines a notarization takes
150 ms, so depth 1 would halve the block rate; the default is 4, with a longer block interval. Depth 1 was not run
at 600 nodes on machines. Depth 6 gave the same median as 4 for independent votes (715 and 723 ms).

A collector checks an aggregate on the replica thread. On the worker, it waited behind a whole block's signatures,
15 to 70 ms, on both collectors of a zone at once. The gain was not measured alone.
