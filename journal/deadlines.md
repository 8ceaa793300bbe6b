# Deadlines

## Problem

In version 1 a proposal expired only after three leaders had produced blocks past its deadline, and could pass until then.
The rule was meant to keep one faulty leader from expiring a proposal. It failed both ways:

- With all nodes stopped before a 10 s deadline and started later, the proposal passed 32 s late, with a valid receipt.
  Any longer outage gave the same result.
- Two faulty leaders in a row and the next honest leader's first block still expired a unanimous proposal.
- At 600 nodes, expiry came 17 s after the deadline at the median.

## Options

| Option | Why not |
| --- | --- |
| Keep three leaders, and add a grace period for passing | The deadline in the signed proposal is then not the deadline, and two faulty leaders still win |
| Count ballots that were signed before the deadline | A signer chooses its own time |
| **The block's time decides** | Chosen. A verifier checks it from the receipt alone. |

Expiring too early is a refusal, and the member can propose again. Passing late binds everyone to what the proposer no
longer offered. So the rule errs toward expiry, and the bounds on a leader's window and on block time limit the error.

## Details

- After the deadline the only outcome is `expired`, also with a withdrawal or a rejecting tally in the same block. One
  comparison then checks all outcomes. The price is an entry that can show a passing weight and be `expired`.
- A block expires at most 64 batches, but any batch that it evaluates for another reason is checked too. Otherwise a
  proposal behind a long queue of expiries could still pass.
- The limit gained 2 MiB of open proposals. With 4,096 proposals of 16 KiB, one block would have read 64 MiB.
- The state no longer depends on who led a block, so a test that expected every changed header byte to fail execution
  had to exempt `leader_index`. Consensus checks it.

In the simulator an idle cluster of 7 nodes expires a proposal within 500 ms of its deadline.
