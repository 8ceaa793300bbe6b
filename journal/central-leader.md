# The lead goes to a central region

## Problem

Runs of nearly the same code on 600 nodes had medians from 345 to 411 ms under unanimous votes. A term lasts about 11 minutes, so each run measured one leader, and the best had been in the middle region.
A proposal crosses its leader's distance twice: to the leader and back in a block, then as ballots and back in a second block.

`bin/simulate latency` on 126 nodes, with 500 proposals a second, 70 ms blocks and the seeds 1 to 8, shows the effect by itself. It exceeds the added delay, because late ballots miss a block.

| The leader's round trips to the other regions, ms | Runs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 30 and 50 | 3 | 186 | 242 to 243 |
| 30 and 70 | 2 | 202 to 204 | 304 to 306 |
| 50 and 70 | 3 | 273 to 276 | 315 to 316 |

## Options

A node knows only its own round trips, so it cannot tell that another region is more central. Answers to the clock probe now carry the sender's *distance*: the round trip within which 80% of the weight lies.
The fastest answer of a zone stands for that zone. A node that would decline to lead claims no distance.

| Option | Verdict |
| --- | --- |
| The genesis names a preferred region | Someone must maintain it, and it stays wrong while that region is slow |
| Remote nodes decline their windows | That is safe only if a third of the weight supports the lower distance, and the middle region's heavy nodes have 26%. With less, liars could make all honest nodes decline. |
| A remote leader ends its term after 1.5 s | Two more handovers on average in the first seconds of each load, which is already the slowest time |
| **It ends its term when the cluster is idle** | Chosen. It delays nothing. |
| Also after a minute of work | Built, and [removed](#no-handover-under-load) |

A leader is remote if nodes with 15% of the weight claim a distance that is at least 12 ms smaller. Faulty nodes with that weight can so end each honest term after 3 s of idleness, until one of them leads.
An independent review showed that they could keep an idle cluster writing for ever, so handovers now stop a minute after the last input. One objection already ends a term after 1.5 s of work. The draw and the voting rules are unchanged.

Ledgers with fewer than 24 heavy nodes do not use the rule. A zone has few answers there, so a busy node would pass for a distant one.

## On 600 nodes

In the first run (`127ca6cb`), a leader in the west kept its term through 12 idle seconds before the load. It handed over after its minute, which gave one second a p99 of 697 ms, and the step of 25 s one of 512 ms. The other seconds had 398 to 482.
Three later handovers came in pauses of the load, and the last leader was central.

The heavy nodes had measured their distance only once by then, while all 600 were connecting and compiling, and their next round was due 50 to 150 s later. That is the likely cause. They now repeat it after a third of their uptime.

In two runs of `6b4bab34`, the lead then reached the middle region before the first load, after three and two handovers.

## No handover under load

Up to `6b4bab34`, a remote leader also handed over after a minute of work. The guess was that this delays under 1% of the proposals, and repays that for the rest of the cycle. It left out that two of three successors are remote too, and that each is cold.

| Run | The handover | Result |
| --- | --- | --- |
| `127ca6cb` | Under independent votes, to another remote leader | It set the step's p99 |
| `6b4bab34`, long | Under delayed votes, 10 s before a weight change | The step had a p99 of 1,625 ms, against 1,543 in a run of `5987b8f9` |
| `6b4bab34`, short | Under delayed votes, to a more remote leader; and from that one 3 s before the paused nodes returned | The return had a gap of 3.8 s, three more changes and 308 refusals |

None showed a gain, so `2f9294ee` removed the rule. Under a load without pauses, a remote leader now keeps its cycle, as before. **The removal has not run on 600 nodes.**
