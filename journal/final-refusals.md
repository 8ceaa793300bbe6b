# Final refusals

## Problem

`deadline_passed` ends a client's call, but it rested on the refusing node's clock. A leader whose clock was behind, or
whose block was in flight, could still open the proposal. Reading every other path to a permanent refusal found five more
ways to deny an outcome that exists or follows.

| Fault | Fix |
| --- | --- |
| The archive lookup came before the replica's check, so a proposal decided between them was neither decided nor open | Look it up again afterwards |
| The finalized state can be ahead of the head that the archive shows | Wait until the archive reaches that state's ledger size |
| A node without old entries sent the final code with a caveat in the message | `503`, unless its entries start more than 30 days before the deadline |
| A decoding failure in the node's own storage became `bad_request` | `internal` |
| The client reported `unknown_member`, `deadline_too_far` or `not_open` while a silent node held another copy | It counts the copies that nobody refused, and reports an unknown result |

## Options for the deadline

Block time never decreases, so a final block that is later than the deadline is a proof, and needs no read barrier. An idle
chain has no such block.

| Option | Result |
| --- | --- |
| A margin on the local clock (voters refuse blocks that are 60 s old) | Rejected: it makes a right answer depend on clocks, and a notarized block can become final any time later. |
| A non-final code on an idle chain | Rejected: the usual case, a mistyped deadline, would never get a definite answer. |
| A new message that asks the leader for a block | Rejected: the proposal itself is that request, with a signature and the existing quotas. |
| Forward the proposal; a leader that finds it late writes an empty block | Chosen. It costs one block, less than a valid proposal does, and a repeat costs none. |

`DeadlineRefusalTest` and `RefusalTest` hold these cases.

## A rate for the empty block

"Less than a valid proposal" was wrong: a late proposal is charged to no quota, and each new deadline is a new request. One node
made an idle cluster write a block for every proposal that it sent, 400 in 20 s in `DeadlineRefusalTest`.

| Option | Result |
| --- | --- |
| No block at all | Rejected: `deadline_passed` would then rest on a clock again, or never come on an idle chain. |
| A budget per sender at the leader | Rejected: it starts anew with each leader, and grows with the number of faulty nodes. |
| An empty block may follow an empty block only after 5 s | Chosen. The rule reads only the chain, and one block answers all senders. The same test gives 5 blocks. |

A leader holds one late proposal per sender, outside its queues, and checks it only when that block is allowed. A first version queued them
all, and a flood then cost thousands of signature checks.

The first late proposal after a block with inputs is still refused within one block. Another one waits for up to 5 s.
