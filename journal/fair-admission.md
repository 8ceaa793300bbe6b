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
