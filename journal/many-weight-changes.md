# Many weight changes stalled the leader

**Found by** a model-run test on 600 nodes: 43 weight changes over 23,000 open proposals stopped all receipts for 3.9 s. Three leaders in a row were taken for silent before the boundary.

## Profile

`bin/replay-benchmark --leader --votes delayed --backlog 23000 --epoch-change 43 --warmup-s 15 --duration-s 6`, one run each, on a shared machine. We had suspected the open proposals, but their recount is spread over
bounded turns, and hardly showed. Each passed change built the snapshot of 600 nodes twice, with its indexes and its hash, and sorted all nodes again for the check of dominance. That code runs rarely, so it is interpreted.
A block decides 22 changes, every follower repeats the work, and a leader that exceeds the timeout leaves the same block to its successor.

| In the 1.4 s after the changes | Before | After |
| --- | --- | --- |
| Samples of the replica thread that decide proposals, of about 145 | 42 | 7 |
| Longest time between two blocks of the leader, ms | 377 | 132 |
| From the submission to the boundary, ms | 1,232 | 899 |

## Fix

A snapshot whose changes are only weights shares its base's members, indexes and sums of BLS keys. The hash is computed at its first use, the result of a change is kept for the next one, and the check of dominance uses hash maps.
These four were measured only together. Results and refusals are unchanged, so no rule changes.

A lower bound on governance work per block would need a rules version. Bans and membership changes still rebuild the snapshot twice each, without its hash.

**Test.** `SnapshotDraftTest` compares 300 random sets of changes with a full rebuild, refusals included, and requires the sharing. The gain has not been measured on 600 nodes.
