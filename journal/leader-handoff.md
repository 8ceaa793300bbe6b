# A change of leader without a gap

## Problem

With windows of at most 1.5 s ([window-clock.md](window-clock.md)), a tenth of all proposals meets a change of leader, so its cost is in the p99.

| End of the window | Gap before the next block |
| --- | --- |
| By its views | The last block's way to its notarization: 136 ms on average on 600 machines, against an interval of 45 |
| By time, if the leader nullifies once its last block is final | That, a finalization, the leader's vote and a nullification: three rounds and a hop |

## Options

| Option | Verdict |
| --- | --- |
| Wait for the certificate | The gap above |
| Spread the next block unsigned, and sign it after the notarization | The signature still needs a hop, and no ballot can be cast before it |
| Fill the remaining views with empty blocks | Up to 30 blocks per window for every node to store and sign, just when cores are short |
| Extend the last block at once, and let voters notarize that block late | A new voting rule, and two blocks in one view still void the next window |
| **Extend it at once, and stop doing so for 64 windows after a loss** | Chosen |

A leader that extends a block which is never notarized has lost its window, since a second block for that view would be an offense. An earlier
version removed the early start for that reason ([bad-leaders.md](bad-leaders.md)). If every faulty leader could void its successor, a run of faulty windows would
continue with probability 0.55 instead of 0.33. Distrusting only the culprit fails, because hundreds of nodes can be faulty. Suspending it for all
leaders bounds the loss at one window in 64, and the most that an attacker gains is the old gap.

This weakens a promise: `LOST_WINDOW` now excuses that one window.

## A window that ends by time

The successor must know that the last block gets no child. The leader's word is not enough, since proposing after its own nullify vote is no offense.
A nullification of the next view is. The leader therefore signs `NULLIFY(u + 1)` together with its last block `u`, and nodes follow at once while they
go on notarizing and finalizing up to `u`. The nullification forms while the block travels, and both kinds of window then end alike.

The signing rules always allowed this vote. Only the voting rules were narrower, and the three models that have nullify votes pass with the wider
one. The rules for a restart already assumed that a leader may propose one window early.

That sufficed for 126 nodes, whose windows mostly end by their views. On 600 machines blocks came every 57 ms, so nearly every window ended by time, and the
first block of a window followed after 192 ms on average. The leader's vote takes 25 ms to send to 600 nodes, and a round of votes follows. A busy leader therefore
names its end up to about 170 ms ahead, from the spacing of its blocks, and may then take 125 ms longer to reach it. In the cost model with 55 ms blocks, that
cut the longest gap between commits from 83 to 63 ms. An idle leader names no view ahead, since it might have no work to fill it.

It did not close the gap on machines. On a further cluster of 600, which lost much CPU time to other tenants, the mean was 170 ms against a spacing of 56 ms, and 239 against 61 before, with other
JVM flags. So a change of leader is nearly free at 126 nodes, and not at 600. The likely cause is the successor itself, which gets every node's unrecorded inputs and nullify vote while its code is
cold. That was not confirmed by a profile.

## Results

| Measurement | Waiting | Early start |
| --- | --- | --- |
| Cost model, 64 nodes, independent votes at 3,000/s for 15 s: longest gap between commits | 106 ms | 67 ms |
| The same: p99; longest | 319; 374 ms | 313; 348 ms |
| The same at 7/s for 300 s: p99 | 229 ms | 223 ms |
| 126 machines, unanimous: mean time before a window's first block, and before other blocks | Not run | 53 and 44 ms |

The gain in the model is smaller than expected. Its notarization takes 70 ms, and a leader must get and verify the last block either way. It was not
measured by itself on machines, where a notarization takes twice as long.

An absent leader still costs a round of nullify votes: with the three heaviest nodes paused, the mean time before a first block was 117 ms. Its
successor would have to propose two windows early, which the rules for a restart exclude.

Short windows have a cost that the model lacks. At 600 nodes, about half of the windows of a run of minutes have a leader that has never led, whose code is cold. Eight such
leaders needed 80 to 135 ms per block, where repeated ones needed 15 to 45, and made 4 to 15 blocks in their windows. Not tried: a leader that finds itself much slower than
its predecessor could end its window early. Drawing leaders only from the 20 heaviest nodes would keep them warm, but 33% of the weight could then lead 73% of the windows.

## What failed

- Under overload, a successor started early while the other nodes were timing out, and voided its own window. That also suspended the early start for 96 s. It
  now waits if its own clock is near the limit, or if a third of the weight has nullified the last block's view.
- Nodes send their inputs to the next leader from the last block on, one round before they enter its window. The completion of a rejoin had followed that
  same change, and came one window late.

## The early start is removed

Everything above that extends an unnotarized block describes `f80079ff`. It gave up a promise of release 0.2.0, that no leader can void its successor's window. These
designs were examined for keeping both:

| Design | Why it fails |
| --- | --- |
| Let the first block carry its unnotarized ancestors, once nullifications cover them | Safe, but a leader that signs two last blocks has the other one finalized. No voting rule helps then |
| Sign the early block in a form that binds nothing, and propose again after a loss | A faulty collector can make both proposals valid, and split the votes |
| Give the successor the last two views of the window, then let it extend its own blocks | The predecessor can still have a third of the weight nullify them, and windows that end by time have no such views |
| Two windows per turn, with the second in reserve | An absent leader costs two rounds, and a faulty one two timeouts |
| **Wait for the notarization, and send the inputs ahead meanwhile** | Chosen. With [streaming](block-streaming.md), only the build and one small message remain after the wait |

The end is no longer named ahead either. The leader's vote and the nullification take about as long as the last block's notarization.

| Cost model, 45 ms blocks, one seed | Early start | Waiting |
| --- | --- | --- |
| 126 nodes, 1,000/s for 20 s: p99; longest; longest gap between commits | 248; 279; 58 ms | 253; 297; 79 ms |
| 600 nodes, 7/s for 60 s: p50; p99 | 165; 232 ms | 166; 225 ms |

The successor used to get every node's nullify vote, 600 messages at its busiest moment. The collectors send it the certificate anyway, so that is gone.
