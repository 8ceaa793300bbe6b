# Ballot certificates

Under rules version 2, [ballot sets](ballot-sets.md) replace the single sheets described here. Aggregates are unchanged.

## Problem

Every node must check 600 sheets per batch, whether they are identical or all different.

## Options

From measured costs under load: 52 us per Ed25519 signature, 1.5 to 2 ms per aggregate check, and 0.43 ms for each
further message in one pairing product. The first two rows are computed, not run; `min_ballot_group_size` selects
them (1, or more than the node count).

| Records | Unanimous batch | 8 blocs | Independent |
| --- | --- | --- | --- |
| BLS only | 2 ms, 200 B | 5 ms | 260 ms |
| Ed25519 only | 31 ms, 80 KB | 31 ms | 31 ms |
| **BLS for 16 or more identical sheets, else Ed25519** | 2 ms, 200 B | 5 ms | 31 ms |

In simulation, a threshold of 40 in place of 16 changed nothing for blocs (p99 823 against 802 ms).

## Sheets trickle in

The table assumes that a batch's sheets are recorded together. On machines, each block recorded whatever had
arrived, and a unanimous batch took 6 groups at the median and 11 at the 90th percentile. The leader now waits until
the sheets can decide something, and holds late ones for 250 ms, which gave 3 and 5.

With blocs that is still about 20 aggregates per batch, as costly as independent votes when each is checked by
itself. A block's aggregates now share one Miller loop and one final exponentiation, with random coefficients so
that invalid signatures cannot cancel. Together with a longer batch interval, that took blocs from 2,770/s to a
sustained 3,000/s; the two were not measured apart.

## Invalid shares

A vote collector bisects a failed aggregate. A leader does not: each sheet also has an Ed25519 signature, and checking
all of them costs less than a few pairings. A faulty node can thus force the cost of independent votes, which it
could also approach by voting independently.
