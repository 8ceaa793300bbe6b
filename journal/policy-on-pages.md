# The policy on proposal numbers and pages

**Problem.** Under rules versions 1 to 3 a batch left the state 10 s after its last outcome, and a boundary emptied its tally. So the policy kept its own record of what
still needed a ballot (`policy-questions`), searched the chain for its earlier choices, and guessed which earlier holder of its node ID it was. Eight classes did that, and a series
of fixes still left answers unrecorded. Under version 4 a page stays until its deadline, and the caster asks each process about every blank. Three new problems come with that:

1. An hour of the peak is 10.8 million proposals. A node whose webhook is down, or that restarts with a manual policy, is asked about all of them.
2. `Replica.castChoices` can refuse, and a refusal must lose nothing.
3. A manual vote on a decided proposal must not be acknowledged if the signer's journal holds another choice that the scan has yet to reach.

## Decided pages that do not fit

| Option | Memory for that hour | Why not, or why |
| --- | --- | --- |
| Keep all in the index | About 32 MB of positions, and 1 KB for each of 50,000 to 130,000 pages (estimated) | Too large, and unbounded for 30-day deadlines |
| A bit set per page | About 10 MB (estimated) | Still unbounded |
| Drop beyond a limit, as the release did | Bounded | Loses late ballots until the next start |
| Pause the caster's scan while the policy is full | Bounded | The scan also re-signs journaled choices, which would then wait for the webhook |
| **Ranges of numbers, loaded again on demand** | At most 4,096 ranges | Costs a second read of the journal per postponed page |

Only the last was built. It needs one query, `Replica.findBlankPositions`, which also solves problem 3: a manual vote first loads its page, and is then judged by the index alone.
The release had three queries for that, and blocked the policy thread on them.

Two first drafts were wrong. One counted promised answers as a backlog, so a few slow ones would have stopped the loading for good. The next did not count them at all, so the pages of a
quarantined member, which await an answer without any request, would have been loaded without bound. They now have a limit of their own.

## Choices on their way

A choice is a state of its position until the replica accepts it. So there is no queue to overflow, a repeated call of the policy cannot reopen the position, and a manual vote sees it.
One call is in flight, with up to 64 pages, open ones first. The replica thread no longer reads `manual-votes.db`: a page that is not final follows this process's fence, and so has no stored vote.

The scanner of stored votes stays. Without it, an acknowledged vote on a decided proposal would wait behind the postponed pages, or for a valid policy file.

The first version sent every page that was already final through the paced backlog. A node that is one block behind is asked only then, so it would have waited up to 50 ms more. Pages under 10 s old now go out at once.

`policy-questions` is deleted at the start. It named only decided proposals, and the upgrade carries none of those.

## Measurements

One run each, on 4 cores of a loaded machine. The release was not run beside it.

| Run | Result |
| --- | --- |
| 4 nodes, `bench --votes delayed --rate 3000`, 100,000 awaiting manual votes | 120,094 of 120,094 verified; p99 224 ms from the deciding answer |
| The same, with one node paused for 30 s | Before the pause, its policy thread took 11 us per proposal, HTTP included, and the replica thread about 100 us. No wrong outcome; 9 submissions were refused as `overloaded`. The 28,382 proposals that needed the node took a median of 28 s, with all 4 cores saturated. |
| 5 nodes; one webhook answers `later` to 300,000 proposals, all of which pass | That node's live heap is 80 MB, and 67 MB on a node with rules. It held 1,938 pages and 67,536 pending ballots. After the webhook answered no, all 300,000 ballots were recorded. |

The hour itself was not run. The limits in [deferred-ballots.md](../docs/internals/deferred-ballots.md) do not depend on the duration.

Two reproductions search blocks for the late records of version 3, and no longer reach their case. `WebhookTest.operatorsLateVoteStandsAgainstAPromisedAnswer` covers the one about a second late choice.
