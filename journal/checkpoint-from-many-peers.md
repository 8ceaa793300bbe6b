# A checkpoint came from two or three peers

**Found by** a model-run test on 600 nodes, in which 49 wiped nodes returned under load. A checkpoint of 130 MB took 15 to over 107 s, and fell below 0.6 MB/s once its rows were blocks. Ten nodes were not ready after two minutes.

## Causes, by reading

| Cause | Fix |
| --- | --- |
| Six peers were drawn once, by weight, so the same heavy nodes served everyone. One that failed was not replaced. | Helpers are drawn uniformly from all nodes, and replaced when they fail or have no rows |
| All peers' requests ran in lock step, at the pace of the slowest | A peer gets its next request when it answers. An idle peer repeats an overdue request. |
| The state log and the recent blocks are verified in order, so only the offering peer served them | Any peer serves them, into a buffer of 32 MB |
| A server charged four times a response's *elapsed* time, which on a busy core is mostly the wait for that core | It charges CPU time |
| An interrupted import kept its rows, but not its blocks, which are most of the bytes | Staged blocks are verified and reused |

The helpers start at two. Each large response within 2 s adds one, up to 15, and a slower one halves them. With a fixed 15, the 16 MB in flight would make every request time out on a link below 32 Mbit/s.

A first version repeated every request after 0.5 s. A model-run test at 12 Mbit/s, where one response needs 0.7 s, then received 48 MB for a checkpoint of 22 MB, in 32 s. The delay is now three times that of recent large responses,
and the same test received 25.2 MB for 25.0 MB, in 17 s, as release 0.4.0 does. At 2 Mbit/s under load the first version finished in 104 s, and that release did not within 140 s.

## What remains

Only the offering peer can compute the map of values and the header paths, and the map's transfer starts again after an interruption. That matters from millions of keys on.

**Tests.** `PeerCheckpointSourceTest.spreadsLargeRowsOverManyPeersAndWaitsForNone` has silent, empty and lying peers, and a timeout longer than the test. It cannot be compiled against the earlier code, which would wait for the silent peer.
`EngineCheckpointTest.reusesTheBlocksOfAnInterruptedImportAndKeepsNoOthers` failed while only the opening blocks were reused. The gain has not been measured on 600 nodes.
