# Bounding a bad leader

This is the design of release 0.2.0. [window-clock.md](window-clock.md) and [leader-handoff.md](leader-handoff.md) say what replaced it, and why.

## Problem

A review showed that one node with 9% of the weight, breaking no signing rule, raised the simulated p99 to 58 s, and a third of the
weight to 220 s. Its nullify votes made every node time out, which raised every timeout to 5 s; it then took one timeout for each of
its 32 views. It could also void its successor's window, keep an idle cluster writing, and switch all leaders to another order of
signature checks for 10 minutes. The targets are a p99 of 2 s with 9% and 5 s with 33%.

All figures here are from the cost model, one seed each. "64 nodes" is the 64-node reference table with relays and the block
interval of 600 nodes (`--direct-send-limit 0 --block-interval-ms 85`), because 600 nodes at the peak need 3 GB per simulated second.
Runs have 13 to 60 windows, so a p99 is close to the run's worst sequence of leaders, and not that of a long run.

## The budget

With a share f of faulty leaders, honest windows of H seconds and faulty ones of F, the p99 is about F times the number of faulty
leaders in a row that 1% of the time meets. With H = 2.7 s that is F at 9% and 2.7 F at 33%. So F must stay near 1 s.

| Option | Verdict |
| --- | --- |
| Only a time limit on each window | An honest window takes 2.7 s, so F is above 4 s. It stays as the last resort |
| Short windows for everyone | Then H = F, and 33% needs windows of 0.7 s: four times as many leader changes in normal operation |
| Keep requests by nullify vote | Nobody can check a request, which was the cause |
| A node nullifies when its own input is overdue | One node's vote ends nothing. Alone, it fails at a low rate, where one node holds the input |
| Every node forwards every overdue input | 600 x 600 messages at the leader |
| **Monitors test the leader with a sample, and holders nullify as well** | Chosen |

A monitor judges an input by offering it to a block builder that it then discards, and the leader adds it past all pools. One
mechanism therefore serves proposals, ballots, withdrawals, evidence and rejoin records, with the ledger's own rules and quotas. It
replaced the separate escalation of evidence. The bypass matters: through the usual pools, a node could fill its own quota and then
have the honest leader blamed for dropping its input.

## Steps, at 6 proposals/s

p99 in seconds, 64 nodes.

| Code | Strategy | 9% | 33%, heaviest | 33%, lightest |
| --- | --- | --- | --- | --- |
| Before | Slow empty blocks, nullify requests, withholding relays and collectors, no votes | 10.8 | 28.0 | Not run |
| Monitors | The same, without the collectors | 1.0 | 9.5 | 5% unanswered |
| Monitors | Serves only what monitors send | 3.7 | 5.3 | 3.9 |
| With gossip ([block-dissemination.md](block-dissemination.md)) | The first strategy | Not run | 1.7 | 1.2 |
| With holders that nullify | Serves only what monitors send | Not run | 1.6 | 1.4 |
| The same | The independent adversary `DELAYING_LEADER` | 1.2 | 1.6 | 1.6 |

At 3,000/s and 33%, the first strategy gave 1.4 s and `DELAYING_LEADER` 1.3 s. At 600 nodes and 6/s, `DELAYING_LEADER` gave 1.5 s with
9% and 2.0 s with 33%. These runs preceded ballot sets.

The worst strategy that remained omits the ballots of the lightest 30%, which is too little to end the window (`SelectiveLeader`). At
600 nodes with 9% it gave 2.4 s, at the 75% and 80% thresholds. Four inputs per monitor in place of one, together with quicker small
blocks, gave 0.85 s, and 1.3 s at most. The two changes were not measured apart.

## Wrong guesses

- **"Monitors are enough."** A leader that served exactly their samples kept its whole window, and was worse than under the old code
  (3.7 against 1.7 s), where a lone nullify vote had unseated it.
- **"The pacemaker is the problem."** At 33% the larger loss was in honest windows: relays that acknowledged and withheld made 49 of
  51 windows fail.
- **Growth by half per failure** kept faulty windows shorter on paper, but a network with delays of up to 700 ms then needed 6 windows,
  and a test allows 5. The timeout doubles.
- **Judging a failure by the last view** missed most failures of a slow network, where a late notarization starts a new view just
  before the nullification. Any long wait in the window now counts.
- **Charging rejoin records at their commit** let a node add three more while the first was on its way.

## An overloaded leader looks like a censor

On 64 one-core machines with webhook ballots, every window was nullified after about a second, 218 times by a node for its own input and 207
times by a monitor. The leader was honest and short of CPU, and each successor started with cold code and the resent backlog. Three rules
were wrong together:

| Rule | Why it failed | Now |
| --- | --- | --- |
| A half-full block excuses the leader | A leader that is short of CPU builds small blocks | Its rate counts: more proposals than the monitors can send, or ballots of a quorum |
| A monitor waits one timeout | A busy leader reads the monitor's message late | Two timeouts after a block of 16 KiB, and a block of 256 KiB restarts the wait |
| Eight views restore the timeout | Each overloaded leader had eight quick views, so the timeout never grew | Only views in which the node's own inputs are on time count |

Each change gives a faulty leader more room, and the figures above precede them. No rule can tell a leader that is overloaded from one that
pretends to be, so such a leader is bounded only by its window's time limit.

On those machines, one run each at 3,000/s:

| Code | Unanimous p50 / p99 | Webhook ballots |
| --- | --- | --- |
| The first rules | 592 / 2,068 ms | Collapsed; 51 windows nullified in 40 s |
| Faster Ed25519 | 497 / 859 ms | Collapsed; 54 windows |
| Busy leaders no longer decline ([slow-nodes.md](slow-nodes.md)) | 391 / 1,601 ms | Collapsed, now through the rules for omitted inputs |
| The three changes above, proposals checked in the block, and fewer ballot sets | 369 / 577 ms | 577 / 2,234 ms |

### At 600 nodes, retries loaded the leader

The first run on 600 machines was worse than the previous release: about 1.5 s for unanimous votes, with the median node at 0.38 core and the leader
full. Its build and signature took 105 ms even for tiny blocks, and 1,187 votes ended a window at its time limit. The suspected loop: once inputs took
400 ms, every light node resent them directly and escalated them, and monitors forwarded up to 692 per 400 ms, all to the leader. That repeats a lesson
of [leader-load.md](leader-load.md), "retries made overload worse". The profile showed only part of it: escalated inputs were 2 to 4% of the leader,
serving and announcing blocks 6%, and evidence handling 23%, partly for the lone nullify votes of nodes that took late heartbeats for silence.

Under load, retries now wait 2 s, a monitor forwards one input, nobody fetches from the leader, and it proposes no burst of small blocks. These were
changed together with the cost of ballot sets and evidence, so none has a figure of its own. One run on 600 machines then gave 476 / 780 ms.

The rules cost the Byzantine case. At 3,000/s with 33% stalling and withholding (64 nodes, 15 s), 8% of the proposals were refused as `overloaded`,
where the p99 had been 1.4 s: a stalling leader inherits 2 s of "load" from its predecessor. A trial that ends the load after two small blocks in a row
gave 0.7% refused and a p99 of 1.9 s. It is not in the code, since it has not run on machines.

## Where the targets stand

These runs precede the rules for load, which give a faulty leader more time at the peak, and at any rate if it proposes large blocks.

`DELAYING_LEADER` was strengthened meanwhile: it serves all but the lightest 26%, whose votes cannot end its window, and proposes as slowly as the
timeout allows. Under faulty leaders the faulty nodes cast no ballots, so with 33% only the 67% threshold is reachable, and only that is shown.

| Nodes and rate | 9% (target 2 s) | 33% (target 5 s) |
| --- | --- | --- |
| 64 at 6/s, 150 s | p99 2.1 s: **missed** | p99 4.2 s |
| 600 at 6/s, 45 s | p99 2.8 s: **missed**; 5 of its 18 windows were nullified | p99 6.1 s: **missed**; 8 of its 21 windows were nullified |
| 64 at 3,000/s, 25 s | 1.7% refused as `overloaded`: **missed** | 12% unanswered at all thresholds: **missed** |

At the peak the omitted nodes submit more than the monitors sample, so their proposals wait until the window's time limit, and after 1.5 s their
node refuses further ones. More samples would cost an honest leader the core that it lacks. The next step is to draw leaders less often
whose windows had overdue inputs, or to let an omitted node hand its backlog to a monitor, which submits it as its own.

## The successor's window

The next leader used to extend the last block before its notarization. A leader that sent that block to nobody else thereby made its
successor sign a proposal that could never be valid, and a second one would be an offense.

| Option | Verdict |
| --- | --- |
| Extend early only if the block came in time | The leader can still make the others nullify first |
| Stop trusting a leader after one such case | Each faulty node gets one window, and hundreds of nodes can be faulty |
| Let voters notarize the parent late | A new voting rule, and equivocation still defeats it |
| **Wait for the notarization** | Chosen |

This costs part of a vote round per window. With checks before proposing and the new relays, the p99 of 64 nodes at 3,000/s went from
318 to 386 ms and the p50 from 238 to 245 ms; the three were not measured apart. On machines the early proposal had gained about 90 ms
([leader-load.md](leader-load.md)).

## One order of signature checks

Checking after proposing lets any node void a window with one forged signature, and the leader cannot prove who sent it. So leaders
always check first. That was too slow for independent votes when each node signed each batch; ballot sets bound that cost.

## Special cases

| Removed | Added |
| --- | --- |
| Requests by nullify vote; the estimate of other nodes' block time | Following a third of the weight |
| Abandoned windows, repeated failures, and the decay over 64 views | One rule for a failure, and one for good views |
| Three flags and two delays for skipping a leader; heartbeats that depended on the phase | One silence rule for current and upcoming leaders; `Decline` |
| The early proposal; deferred checks; a slow leader's deferred vote | The time limits of a window and of finalization |
| The escalation of evidence; backup relays | Monitors, and the rule for a node's own inputs |
