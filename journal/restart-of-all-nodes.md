# What 600 restarted nodes compute before they are ready

**Found by** a model-run test on 600 one-core nodes. All were killed for 8 s at 3,000 proposals a second, 38 s after a partition had ended. Each ran under async-profiler, which slows a start.

| Seconds from the start, median node | Phase | The core, in ms/s |
| --- | --- | --- |
| 0 to 7 | The JVM, loading the state, and executing the blocks since it | Main thread 460, compilers 250 |
| 7 to 19 | 599 connections, and the answers of a quorum | Replica 500, compilers 200 |
| 19 to 23 | The stall timeout, since some node has always not answered yet | Replica 410, compilers 210, the trial of the comb tables 60 |
| 23 to 28 | Nullifying the interrupted window, and two silent ones | Replica 310, compilers 230, the trial 60 |

The core was never idle. The replica thread's share of seconds 5 to 35:

| ms/s | Work | Now |
| --- | --- | --- |
| 90 | Answering recovery queries. A node verified the asker's highest vote of each kind before returning it, so about 1,800 pairings. | No pairing |
| About 60, and more in the kernel | Each node asked every recovering node again every 500 ms: 2,400 messages a second per node | A round repeats at most 64 queries; every tenth round asks all |
| 50 | Forwarded votes, and the rows of their windows. The partition had left many lone nullify votes, which each holder sends to each new connection. | Unchanged |
| 35 | TLS handshakes | Unchanged |

## Votes without a check

The returned votes are those that the asker itself has sent over its authenticated connection. It verifies only one that its journal lacks. So the check at the holder protected only a node that had sent an invalid vote, which is faulty, from ignoring that holder.

| Other option | Why not |
| --- | --- |
| Return the certificate that includes the vote | A certificate has only a quorum, and a lone nullify vote has none |
| The query names the journal's highest votes | It changes a peer message |
| Verify the votes of many askers together | They arrive over 12 s |

A node that has answered as recovering and then resumes is now noticed up to 5 s later, unless a block commits. That can delay a fence, and never shortens the stall timeout. Up to 64 nodes nothing changes.

## On 600 nodes

In a second run, with six nodes on a machine and the profiler in a quarter of them, 90% were ready after 22 s, against 40 s. The layout and the profiler have a share in that. The requirement is 15 s.

## Tests

Both cases of `RestartCostTest` failed without the fixes: 70 signature checks, and 276 queries in four rounds, among 70 nodes.
