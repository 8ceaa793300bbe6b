# A node's own ballots under rules version 4

## Problem

The old path keeps a node's choices in six vectors per batch and 21 collections, and has three forms of ballot. It drops late choices beyond two limits,
signs everything again at a boundary, and needs a new epoch after a lost journal. The new rules remove the reasons for that; the caster had to keep it out.
`consensus/casting` has about 1,700 lines with imports. The old caster, signer, senders and their state have 2,350.

## Decisions

| Question | Chosen | Other option, and why not |
| --- | --- | --- |
| What is kept | Two words per 32 numbers, only for pages with unrecorded choices | An entry per open page: memory would follow the backlog, not the node's lag |
| Restart, replay, key change, overflow, upgrade | One scan of the final state: tally, then journal, then policy | A path for each, as before |
| Reading the journal | Before the policy is asked | Signing the policy's choice and adopting the signer's contradiction. That loses a journaled choice on which the policy now defers. |
| When a record is void | The tip's `checkRecord` says so, at a change of leader or a timeout | Tracking each anchor through commits. An abandoned anchor in an idle cluster sees no commit. |
| Heads for the signer | Twice a second, and at a boundary | Each head: a pairing per block in a separate signer |
| A fence of another process | Fence again, but only with a ballot to cast | Stopping for good: a stolen key could silence the node. Always: two idle processes would write forever. |
| The trigger of the upgrade | An explicit call, which only the simulator makes | The state machine's latest version. A rolling upgrade would then activate version 4 without a vote while version 3 is still the default. |

Only the chosen options were built.

## Numbers

Simulated, with one core per node (`bin/simulate latency`). These compare whole versions, the leader's side included, and not the caster alone.

| Load | Version | p50 / p99 / max (ms) | Median CPU |
| --- | --- | --- | --- |
| 126 nodes, 3,000/s, independent votes, 3 runs | 3 | 230 / 294 / 323 | 49 to 50% |
| | 4 | 248 / 303 / 346 | 47 to 48% |
| 126 nodes, 7/s, blocs, 3 runs | 3 | 164 / 208 / 219 | 8 to 11% |
| | 4 | 161 / 216 / 256 | 8 to 10% |
| 64 nodes, 200/s, delayed votes, 1 run | 3 | 137 / 212 / 231 | 32% |
| | 4 | 144 / 247 / 275 | 38% |

Version 4 is not faster yet. With delayed votes it has 59 records per block against 26 sets, and 1,570 bytes per decision against 1,053. The likely cause is that a node
with spare tokens signs one record per page, to allow aggregates, which trickling answers rarely form. Merging deferred choices is the next thing to try.

A node's work for 40 ballots on 40 pages, one every 200 ms. The prompt row also holds the blocks that open the pages.

| Delay | Records | Requests to the signer | Disk writes |
| --- | --- | --- | --- |
| None | 40 | 165 | 433 |
| 1 s | 40 | 78 | 112 |
| 1 min | 40 | 78 | 112 |
| 30 min | 40 | 80 | 112 |

## What the tests found

- Seeds 0 to 1,059 of the random scenarios found no fault in the caster. Two showed that a faulty node's fences made an idle cluster write every 5 s; leaders now
  limit that. One (299) was a wrong invariant: it expected an offense where the rules enter a conflict, because the offender had left the snapshot.
- Those runs build no receipts, since the real storage holds no block of version 4 yet.
- Of eight faults planted by hand, seven fail a scripted test. Ignoring the signer's contradiction does not: the scan corrects the choice soon after.
- By reasoning, before any run: in an idle cluster no block shows that a deadline has passed, so records on such proposals stay pending and fill their limit.
  Hence a record older than 10 s gives way. Without that rule its test fails.
- By calculation, 20,000 cold pages 5 s before one deadline need nearly all of a voter's tokens and burst, so background records leave only a tenth of the burst unused.
  A larger backlog of single-proposal pages still expires: the tokens allow about 2,900 such pages a second.
