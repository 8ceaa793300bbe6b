# Holding claims so that an offender cannot flush them

## Problem

A node held 63 sheets per signer and refused the rest. A faulty node sent 63 sheets for unknown batches, then yes and no to
everyone: its yes decided the proposal, and no proof was recorded. Looking for the same kind found five more ways.
`HiddenOffenseTest` fails on the old code for all but the last, which has no test:

| The offender | Now |
| --- | --- |
| Fills its 192 votes of a window with one offense, to hide another kind | The limit is two votes per kind and view |
| Sends a double vote for a future window, then 16 more votes | Early votes are compared on arrival |
| Gets itself ignored with one bad signature, after which its held votes were never verified | Each held vote is verified at most once, ignored or not |
| Waits for the holders to restart | Claims are written to the disk |
| Sends a vote with a bad signature, so that the valid copy is "not new" | An unverified copy keeps nothing out |

## Options for ballots

| Option | "pad, A, B" | "A, pad, B" | "pad, A, pad, B" |
| --- | --- | --- | --- |
| Refuse when full (before) | Hidden | Proved | Hidden |
| Drop the oldest | Proved | Hidden | Hidden |
| Drop the newest | Proved | Proved | Hidden |
| **Drop the newest, with a separate budget for new ballots on real batches** | Proved | Proved | Proved, if A can count and the padding cannot |

No bounded memory proves every case: with enough distinct real ballots, or for a batch that the holder has not seen, A cannot be told from
padding. The node then treats A as a lost message. Signers take turns in forwarding, so one signer's padding delays only its own claims.

## Options for restarts

| Option | Verdict |
| --- | --- |
| Write only the claims that disagree with the chain | The other claim of an offense usually agrees with it, and may be in no certificate. |
| Fetch the claims back from peers | They do not hold them: that is the problem. |
| **Write every vote, certificate and commit, and the ballots that are still held twice a second** | A replay needs no new logic. About 150 bytes per received vote. The files cover two retention periods. |

A sync per write would add two syncs a second to every node for claims that almost never matter. The log is synced only when a claim is passed on
or becomes evidence, so a power loss drops at most claims that nothing had made suspect.

## Cost

In profiles of two of 64 nodes at 3,000/s, the `evidence` package took 2% of the samples, and writing the log under 1%. While leaders were failing it took 8 to 10%,
a third of it for forwarded votes, which upcoming leaders verify on the replica thread. They now check 16 forwarded nullify votes a second instead of 128, besides
any that proves an offense. That change was not profiled again.
