# `heaviest_paused` did not fail on a loaded machine

**Suspected by** an independent model-run review, because the manual excused such a failure. The journal has no failed run.

The unchanged scenario ran twice, with [the fix for flooding peers](many-flooding-peers.md), beside other builds and clusters on 32 cores.

| Options | Cores allowed | Load average | Declines for CPU time | Longest commit gap | Result |
| --- | --- | --- | --- | --- | --- |
| `--seed 1` | 32 | 90 to 108 | 24 | 979 ms | Passed |
| `--seed 2 --delayed-rate 50` | 16 | 162 to 227 | 29 | 2,157 ms | Passed |

Nodes did decline, but after four skipped windows the next leader leads anyway.

**Result.** Not reproduced, and the excuse is removed. These 16 nodes do not show whether 600 still miss deadlines after the same pause.
