# A flood delays only its sender

## Problem

One member that added 12,000 proposals/s raised the others' p99 to 8.7 s on 600 machines. Queues were fair by sending node, and the
block took up to 1,280 proposals every 85 ms. That is 15,000/s, more than one core can check and execute, so a fair order did not help:
every node was saturated, and every proposal waited for the same late blocks.

## Options

| Option | Verdict |
| --- | --- |
| A limit on unnotarized proposals, like a TCP window | It fills the fastest two-thirds of the weight, and the nodes that serve clients fall behind |
| Adapt a member's share to the measured delay | It settles near saturation too, and a leader keeps its state for only one window |
| A rate limit at the API | A member can use many nodes, and a faulty node applies none |
| **A share of each block: 128 proposals, or half of the others'** | Chosen. It follows the block interval, which already reflects a cluster's cost |

The leader checks only what a block takes, and the accepting node keeps all but 1,024 proposals back, since each new
leader gets everything in flight. A member that gets its share does not count as omitted, or its flood would reach the monitors.

## Result

Cost model, 64 nodes with relays and 85 ms blocks, 3,000/s and a flood of 12,000/s through four nodes for 14 s, one seed:

| | Others' p50 | Others' p99 | Median core |
| --- | --- | --- | --- |
| Before | 836 ms | 1,170 ms | 97% |
| After | 275 ms | 423 ms | 43% |
| After, without the flood | 245 ms | 386 ms | 31% |

The price is a cap on one member, also when it is alone: 1,500/s at 600 nodes, three times the busiest member's peak. Voters do not
enforce the share, so a faulty leader can still fill its own blocks. The model has no API; the accepting node checks a flood's
signatures until its queue refuses them.

## Checking on the worker failed

The first version checked proposals on the worker, ahead of the block. On 64 machines a proposal then waited 164 ms for its block at the
median, with blocks 33 ms apart: the worker has a lower priority, and a leader's core is full. Since a list now costs about 10 us per
signature, the leader checks a block's proposals while it builds it.

## No scan of the outbox

Each commit rechecked every waiting withdrawal, and a passed deadline or a resend walked all proposals. The outbox now indexes them by
member, deadline and time of sending, and removes withdrawals by the decisions of each block. This was not timed.

## A quota is not an overload

The API reports an exhausted quota as `overloaded`, and remembered every such refusal for 250 ms per member, to save signature checks.
A member that kept submitting one exhausted type therefore had all its types refused, governance included. Only a full queue is
remembered now. The outbox had the same fault: proposals that it had accepted before the quota ran out kept their member's 1,024
positions in flight until their resend, 2 s later. Each commit now drops a member's oldest proposals while the ledger refuses them.

## Admission by the drain rate

### Problem

A node refused a member once its oldest proposal had waited 1.5 s. That rule cannot tell a stall from an overload. A leader change of
2 s refused load that the cluster could have drained at once, and at three times the capacity the rule began to refuse only when the queue
held 4.5 s of work. Each new leader also got 1,024 proposals of every member again, and filled its whole pipeline with blocks of 1,280.
Cold clusters of 126 nodes fell to 0.6 to 1.7 blocks a second, with 2 to 4 s from a block's arrival to its commit, and never caught up.

### Options for the queue

| Option | Verdict |
| --- | --- |
| A token bucket at the best recent rate of the chain | A node sees only its own arrivals, so it cannot know its part. And the best rate exceeds the mean, so an overload fills the 10 s that are meant for stalls |
| A fixed limit per member | Rates differ 140-fold. Any limit is seconds of standing queue for one member or too little for another |
| **Each member's own drain rate at this node** | Chosen. Leaders serve members in turn, so this rate is the max-min fair share, without any message |

The limit is 1.5 s at that rate. Only a stall, a second in which nothing of the member opens, extends it, and the extension shrinks by one
for every eight opened proposals. A slow period that is no stall extends nothing: in an overload the busiest member's rate falls far
below its best, and would otherwise build the same standing queue.

Wrong guesses:

- A new member was first assumed to drain 1,000/s, losing an eighth a second like a measured rate. In a cold overload the fair share is
  about 25/s, so every member could queue a minute of work. The assumption now halves each second.
- A floor of 256 proposals in flight was 10 s of that share, all sent again to each leader. A delayed member now has 32 plus its rate.
- Raising the rate within an interval made it depend on the phase of bursts: 40 or 50 for the same load. Only whole intervals count.

### The opening window

The first table of this file rejected a limit on unnotarized proposals as the only defense against a flood, and that still holds. It is
needed beside the share, because many members that are each within their share can overload the cluster too. Blocks that are not final may hold
as many proposals as became final in about 600 ms, and at least 1,280. Below that commit latency the window grows, and above it shrinks, so
the backlog waits in the outboxes, where it can be refused, and not in blocks that ballots must queue behind. Ballots are not limited.

Blocks now come twice as often, so 128 per block would have let a flood double the peak load. From 20 members on the share is 64.

Five nodes on five cores, `independent`, 3,000/s plus 20,000/s for 15 s, one run on a loaded machine: 12,700 decisions a second, no
nullified window, and a mean of 207 ms from a block's arrival to its commit.

126 one-core nodes in three regions, one run each of 13 to 40 s, with other changes of the same build:

| Load | Result |
| --- | --- |
| One member adds 12,000/s | The others' p99 is 526 ms, against 484 without it. The flood gets 1,260 decisions/s |
| `delayed` at 9,000/s | 4,290 decisions/s, but no recovery within 13 s. The [client's retries](client-failover.md#third-design) were changed afterwards |
| `unanimous` at 10,000/s | 8,600 decisions/s in blocks of about 1,000. Building one took the leader 69 ms, half of it for signatures |

Checking signatures as they arrive would shorten that build, and was not tried.

### Ballots count toward the window

At 600 nodes the window of 600 ms did what it was built for: a backlog of 100,000 proposals ran at 8,000/s in blocks of 780 KB. Those needed
over 400 ms to arrive, a third of the windows were lost as silent, and the window kept its size through each loss, so the next first
block was as large. Under slow webhooks it ignored the ballots, which were about half of the bytes.

| Option | Verdict |
| --- | --- |
| Follow each node's newest recorded ballot | It would cover slow nodes, but a member with a slow webhook, or a faulty fifth of the weight, could throttle everyone |
| Follow the lag of the leader's own ballots | A leader that was slow as a follower would throttle the cluster |
| Open nothing while a block that is not final is old | Stateless, but nothing bounds the burst before that, and a distant cluster would starve |
| Let the rate grow slowly, so that late ballots show their cost first | A step to 10,000/s would queue for many seconds |
| **Measure the window in bytes too, aim at 500 ms, and let a stall shrink it** | Chosen. Ballots are never held back, so proposals get the rest, and it removes a special case |

The first target was 400 ms. A healthy cluster under slow webhooks commits in about 270 ms and opens a batch only every 150 ms, which left
almost no margin, and beyond the target the ballots' fixed cost makes the rate fall steeply.

Waiting to be opened costs a proposal with slow answers nothing after its deciding answer, while every large block delays all ballots. A
reserve of 256 proposals keeps a stream of ballots from starving them. A block may take a third of the window, not a quarter, so that the
smaller window still drains a short stall. A backlog has 1 s in flight, not 1.5, and a burst 256 proposals, not 1,024, since each leader gets them again.
A queue holds 1 s too, since it must drain from the little capacity that is left after an overload.

Eight nodes on four cores, `delayed` at 1,500/s and then at three times that for 10 s, one run each, with 400 ms. The second build also has a faster
signature check, so the table is not this change alone.

| | Decisions a second in the overload | p99 from the deciding answer, in it | Time to a p99 under 900 ms after it |
| --- | --- | --- | --- |
| Before | 1,605 | 1,738 ms | 9 s |
| After | 2,207 | 956 ms | 0 s |

### The window does not prevent an overload of slow ballots

At 600 nodes, one run: `delayed` at 3,000/s had a p99 of 750 ms from the deciding answer and no failure. At 9,000/s for 13 s it decided 2,596/s,
against 1,152 before, and had not recovered 13 s later.

For the first 5 s blocks committed within 250 ms, so the window grew until batches had about 1,280 proposals. A third of their ballots
came 1 to 5 s later. They saturated the leader, whose blocks then came 200 to 400 ms apart, and each change of leader took about 1 s. The window sees
neither. A slow leader has nothing in flight, and its ballots enlarge the window that caps its proposals. At about three blocks a second the cluster stayed
saturated, so opening less at that point came too late.

A batch now has at most 704 proposals while late ballots space the batches. That is 4,700/s at their least spacing of 150 ms, and 3,100/s at the
230 ms of a saturated leader, so it tightens by itself. The number comes from that one trace, and is also a ceiling on faster machines. It was not
measured before it was committed. The next run, which had two other fixes too, decided 3,358/s and recovered ([runs-at-600-nodes.md](runs-at-600-nodes.md)).

Not built: while ballots are late, bound the rate of opening by a small multiple of the rate of decisions, so that it grows over seconds; and count
the spacing of blocks as latency. Prompt votes need the fast growth, and a backlog for manual votes needs a floor.

### Bounds that follow the rate

Two fixed caps remained: 1,280 proposals per block, and a member's share of 128 or 64. Five members are enough to meet the second: the busiest has 44% of the load, and was refused at 6,000/s while the nodes were half idle.

| Change | Reason |
| --- | --- |
| A block may take a third of the window, without a cap | The window already follows the drained load |
| A member may take four times the mean of the others | Below nine members, that is more than half of their sum |
| It may exceed its share while the blocks in flight hold under 100 ms of the drained load, up to half of a block | A flood then uses spare capacity, and yields before the other members wait. Commits of 600 nodes in three regions take longer, so there the share stays. |
| The window covers at least five configured block intervals, and its floor grows with it | With an interval of 300 ms, each block was smaller than the one before, down to about 430 proposals |

The cost model gave the limit of 100 ms: 64 nodes in three regions, 3,000/s and a flood of 12,000/s for 5 s, one seed.

| Limit | The others' p50; p99 | Median core |
| --- | --- | --- |
| None may exceed its share | 236; 316 ms | 69% |
| **100 ms** | 247; 339 ms | 70% |
| 150 ms | 317; 450 ms | 73% |

Five nodes and the generator on four hardware threads, unanimous, steps of 12 s, alternating, with the first three changes together. Other work overloaded the machine during the last two pairs. Cells are decisions a second; failed proposals.

| Offered | Before | After |
| --- | --- | --- |
| 6,000/s | 5,161; 5,340. 5,267; 4,903. 5,181; 4,914 | 6,013; 0. 6,029; 0. 6,294; 0 |
| 9,000/s | 7,770; 10,825. 7,725; 8,010 | 9,388; 0. 8,307; 4,232 |
| 14,000/s | 6,808; 70,956. 7,109; 63,027 | 10,616; 21,988. **6,274**; 54,657 |

On 600 nodes, commits then took 460 to 590 ms in steps with frequent changes of leader, while the median core was a third idle or more. The window took that for overload, ballots filled it, and only the reserve of 256 proposals was left:
31,928 of 149,914 were refused in the step with the pause. The reserve is now the whole floor of 1,280, measured by the proposals' own bytes. This follows from the arithmetic of the window, and has no test of its own.

Not built: a window that follows the measured spacing of blocks. Larger blocks lengthen that spacing, so it would grow in an overload until windows time out.

### Proposals go directly

Single proposals used to pass through the node's block relay while the cluster was loaded. That cost 20 ms of linger and a signature
check, and a stalled relay held them for 1.5 s. A second relay would double those costs, while the direct path has no third party that can
stall.
