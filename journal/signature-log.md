# Batching the writes of held signatures

**Problem.** A node wrote each signature in the step that read it, to two files. In release 0.3.0 that caused 174 of a node's 298 syncs a second.

## Options

| Option | Remark | Verdict |
| --- | --- | --- |
| Share the append of the block log | No further sync, but a node that stores no block would write no vote, and each block's sync would wait for a collector's votes | No |
| Write every 250 ms | 4 syncs a second, but an idle node would hold an offender's signature for that long before it is durable | No |
| Write an unexpected signature at once, within a burst of 32 and 4 a second; write the rest every 250 ms | At most 8 a second under any load | Chosen |

The price is the promise: a busy node that dies loses up to 290 ms of signatures, and not those of one sync. The random runs of the simulator now allow that delay.
`HolderCrashScenario`, whose nodes are idle, still allows 3 ms.

At first every vote for a block that had not arrived counted as unexpected. Seven nodes then used up the burst with one proposal, and 2 of 10 seeds of that scenario lost a proof.
Only the first vote for such a statement counts now.

## Result

Seven real nodes on four cores, `bench --rate 300 --votes delayed`, syncs a second of the thread `claim_log` over 12 s, as the range over the nodes. The runs alternated.

| Run | Release 0.3.0 | Now |
| --- | --- | --- |
| 1 | 72 to 83 | 4.3 to 6.1 |
| 2 | 69 to 76 | 4.3 to 6.3 |
| 3 | 57 to 66 | 4.6 to 6.7 |

## Generations

The release replaced a third file of pending ballots every 2 s, at two syncs each. An entry that cancels a record by its sequence number does the same within one file.
A snapshot in place of two generations would be simpler, but a collector would rewrite up to 64 MiB of votes each time.

A generation first ended only by size, at 4 MiB. A quiet node's log then grew for minutes, which failed `RestoredDiskTest`. It now also ends after the retention period.
The ledger's store is synced first, since its rows replace the dropped entries.
