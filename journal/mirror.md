# A mirror that reuses the node's routes

A regulator could keep a live copy only with a member's help, and every reader loaded a voting node.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Verification | Reuse `Auditor`; check before each commit | `Auditor` commits before its signature checks end, which is right for a verdict and wrong with readers. The mirror checks up to four segments ahead on a pool, and commits a block after its check. |
| The barrier | Forward each to a source; none; wait for the heads already shown | Forwarding puts the readers' load back on the nodes, at 600 messages each, and fails with the sources. With none, a new mirror answers 404 for a decided proposal. The third sends nothing. |
| Following | Poll `/v1/blocks`; wait there | Its 404 costs a barrier, so `wait_ms` answers 204 without one. |
| A fork by retired keys | Continue, as a node does; stop | A mirror that copied the forged branch first would call the true one retired. It stops. |
| Being current | A source answers; it also confirms | The first version took any answer. A mirror behind a mirror whose nodes were paused stayed ready. Now it reads the source's phase every 5 s, and runs a barrier there only while no block arrives. |

## Measurements

`bin/measure-mirror`, on a quiet 32-core EPYC machine unless noted. Copy rates include the start of the JVM.

| | Runs |
| --- | --- |
| Copying 2 million entries on eight cores | 46,451; 65,149; 53,189 entries/s. The first had 24 s of CPU steal over its whole run. The target was 50,000. |
| Copying 20 million, on three busy cores shared with the source | 21,781 entries/s; peak memory 1,350 MB, as at 2 million. Not run on eight. |

Four one-core nodes at 3,000/s, with ten one-core mirrors on the first node. The p99 is that of all proposals, in alternating runs of 15 s.

| Design | p99 without mirrors, ms | With ten | Age of a mirror's head: p50; max |
| --- | --- | --- | --- |
| A request waits at the source, and is answered at each commit (kept) | 103.5; 80.8; 82.9 | 93.8; 95.0; 94.9 | 69 to 76; 285 |
| Requests 300 ms apart under load (`6e906160`, on another machine) | 93.5; 96.0; 109.4 | 106.5; 125.3; 115.0 | 328 to 356; 1,001 |

The target of a tenth is missed: the two warm pairs rose by 18% and 14%. The guess was that ten answers at each commit compete with the receipts, so that fewer, unsynchronized requests
would help. They rose by 14%, 31% and 5%, so that was removed. The source was not profiled. Untried: encoding a segment once for all mirrors.
