# The backlogs of 600 nodes overflowed each new leader

**Found by** a model-run test on 600 one-core nodes, of the build with [marked inputs](marked-inputs.md). An overload now kept its leader. But after a power loss of 8 s, objections ended a term about every 6 s for 100 s,
and the ledger opened 1,700 to 2,700 of the 3,000 proposals a second. A temporary log of the leader's pool at each block showed why.

## Causes

| Observation | Cause | Fix |
| --- | --- | --- |
| A new leader had 10 to 21 MB of proposals within a second. Its collector and compilers then took 300 to 400 ms/s, its blocks were up to 550 ms late, and nodes took it for silent. | Each backlog had 32 proposals in flight beyond its drain rate. After a quarter of their lifetime as many "urgent" ones followed, although their deadlines were later. On 600 nodes that is 30 MB. | All nodes together have 2,048 beyond their drain rates: 32 each up to 64 nodes, and 4 from 512 on. An urgent proposal must have an earlier deadline than one that it passes. |
| The pool dropped proposals, so later ones overtook them, which is a reason to object. So did it for 16 nodes at 13,000/s. | The same, and the senders' reserves counted toward the shared 16 MiB | Only what exceeds a reserve counts. The bound on the memory was 32 MiB before too. |
| A marked proposal could be among the dropped ones | A mark only reordered the queue | A mark holds its proposal |
| 331 objections were over an unmarked proposal, in a backlog that drained | Marks took the even turns and overdue proposals the odd ones. With 600 marks no equal turn was left, on which the share of a member rests. | Marks and overdue proposals share the even turns |
| Every second block was empty, while the median core was a quarter idle | Commits took 600 ms, because the heaviest nodes were still compiling. The opening window took that for overload, and stayed at its floor of 1,280. | Up to 2,560, the window is twice the recent load |

The first and the last row are measured. The others follow from the code and from the objections' logs, and each has a test that shows the mechanism. No change was measured by itself on 600 nodes.

## Options

| Option | Verdict |
| --- | --- |
| A pool that holds all that honest nodes send | 88 MB with their bursts, and the cold leader still decodes all of it |
| After one drop, drop a sender's later proposals until its queue is empty | The next arrivals would still overtake the dropped ones |
| A limit on a node's bytes in a backlog | It would cut the urgent proposals, which come last |
| A floor of 2,560 for the window | Built. It doubles what a ledger opens without any commit, which a test bounds, and the commit latency of a slow ledger. |
| A longer average for a member's share | A throttling leader would be found later. Not built. |

**The price.** A node of 600 whose member has no recent drain rate sends 4 proposals per commit at first, and that number grows by the ratio of 1 s to the commit latency each second.

## After a restart of all nodes

On 16 nodes, objections also ended one term, and in one run of five two terms, within 6 s of such a restart. The cold leader opened 8 and 41 proposals in its first blocks, and later ones stopped at the members' shares, just below a full batch. So no node saw a backlog.
A node now assumes one if the chain has a gap of 1.5 s around its start. A first version looked only at the first commit, which on 600 nodes was a block from before the outage, and 560 nodes objected. Once per start, a leader can thus omit an input for 6 s in place of 2, which a feigned backlog allows too.

## Tests

`InFlightProposalsTest.theOldBacklogsOfAllNodesFillAtMostAQuarterOfALeadersPool`, `ProposalPoolTest` and `BacklogTermTest.afterARestartOfAllNodesAnOmissionHasTheBoundOfABacklog`. The test of urgent proposals now has 60 nodes, at which its 32 still hold.
The simulator does not show the overflow: it needs over 100 nodes and a backlog of 20,000.
