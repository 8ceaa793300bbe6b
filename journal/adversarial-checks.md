# Checks for resources, delays and lies

## Problem

The simulator passed 28,000 seeds while a review found seven ways in which less than a third of the weight broke a
promise. Each was confirmed in that same simulator with a scripted node, so the simulator could express all seven. The
checks or the adversaries could not find them.

| Fault | Why it was missed |
| --- | --- |
| A rolled-back node resumes on false claims of recovery, and is accused | The oracle excused any resume before an exposing answer had been *received*, which is the fault itself. And a rolled-back node always counted toward the faulty third, so liars and victim never reached a third together. |
| Fetched ancestors exhaust the heap | Nothing measured memory. Every simulated block was small. |
| A batch gets a million records | Nothing measured the chain's size, and no run built a receipt. |
| A full quota hides a double vote | No invariant required evidence; only scripted tests did, with an empty quota. |
| Two leaders expire a unanimous proposal | `expired` was a legal outcome whenever the deadline had passed. |
| One node raises all timeouts, and then leads slowly | The only time limit was 120 s, after all faults. The slow leader had a fixed pace, and no behavior did two things. |
| A leader voids its successor's window | A lost window is no safety fault, and costs less than 120 s. |

Three causes are common to them. The oracles stated safety and eventual progress, and nothing about cost. Runs always had
network faults, under which no delay has a bound. And each behavior was one fixed trick that a fix had once been written
for.

## Decisions

**A third of the runs are timely.** Only the Byzantine nodes fail, so a delay can be bounded. The limit grows with each
window that the schedule gives to a faulty leader. A fixed limit was rejected: with a third of the weight, one sequence in
250 has five faulty leaders in a row, so it would either fail or allow anything. The limit does not scale with the nodes'
timeouts, because raising those was the attack.

**Memory is measured by reflection**, from the replica, so a new structure counts without anyone listing it. Counters in the
protocol code were rejected for that reason. Two sizes of attack need two checks:

| Attack | Check | Why not the other |
| --- | --- | --- |
| Few large items | An absolute limit of 160 MiB, in every run | |
| Many small items | Growth must stop (`FloodTest`) | Reaching 160 MiB takes millions of messages |

Real 4 MiB blocks would be copied and hashed on each send, so the adversary's blocks share one body, the network passes
them by reference, and the measurement charges each block in full.

**Receipts come from the real storage**, in one run of 16, instead of from a second builder that would test only itself.

**Behaviors stack**, and half of the runs give all faulty nodes the same stack. A behavior silences its own replica by
refusing its signature requests. The review's scripts had set private fields instead, which the first refactoring would have broken.

**Real processes reuse the behaviors** through an interface of a dozen methods. The Byzantine process assembles its own
replica from the node's public parts, so the distributed node has no hook.

## What the checks find on the old protocol

The new checks on the protocol of `d5b40f0` (after its move into packages and steps), seeds 0 to 2,499 of the default
sweep. A run stops at its first violation.

| Violation | Seeds | First | Fault |
| --- | --- | --- | --- |
| `UNSAFE_RESUME` | 11 | 37 | False claims of recovery |
| `MEMORY` | 44 | 90 | Large ancestors |
| More than 32 records of one signer in a batch | 35 | 43 | Fragmented ballots |
| `EVIDENCE_DELAY` | 51 | 3 | Full quota |
| `PROPOSAL_DELAY` | 43 | 45 | Omitted ballots, slow windows |
| `LOST_WINDOW` | 38 | 26 | Last block only to the successor |
| `IDLE_WRITES` | 10 | 123 | Nullify votes or rejoin records of one node |

`LATE_PASS` failed 520 of 900 seeds and was left out of that sweep. The limit of `PROPOSAL_DELAY` is that of the new design;
the old manual allowed 13 s a window.

## Wrong guesses

- The first memory figures were wrong. A read barrier's callback led the reflection to the simulated node, from there to the
  adversary, and to its 97 blocks. The planted fault "was caught" for that reason only. It showed when the fixed code failed too.
- With that corrected, the planted fault was not caught in 500 seeds. The fix had a second layer, which fetches no
  ancestor that claims a far parent. The adversary now uses first views of windows, whose parent view is free.
- Drawn uniformly among 28 behaviors, the voided window appeared in none of 1,000 seeds: it needs a timely run, that behavior,
  one of five strategies and a turn as leader. Timely runs now draw half of their behaviors from those that only they can
  notice, and it appears in one seed of 65.
- `WORK` first forgot an unused allowance at once, and failed honest nodes that verify a queue later or forward a block that they
  already hold.
- The history checker took a receipt that was read again later as the proposal's lifetime, and reported a lost ballot.
- It also expected ballots on a proposal whose deadline came half a second after a boundary, which voids them all. The manual's
  margin had the same gap. The margin now starts again at a boundary.
- A limit of 32 records per signer and batch found the fragmented ballots, but the fix bounds their rate and not their number.
  `BALLOT_RATE` replaced it. `RECEIPT_COST` checks what does hold: a receipt searches no more blocks than it has proofs, and has at most
  one proof per node. With the index's filter disabled, `ReceiptCostTest` fails it.
- The new checks and behaviors cost speed: 600 seeds took 64 thread-seconds before and 110 after, JIT warm-up included, on a
  shared machine.

## Faults that they found in the new code

| Fault | Found as |
| --- | --- |
| A node whose rejoin record was final never resumed, although the window could not end without it | `LIVENESS`, 8 of 3,000 seeds |
| A relay that acknowledged and withheld cost an honest leader its window | `LOST_WINDOW`, 1 of 1,500 |
| A node asked a peer that it ignored for the closing head, and missed its window | `LOST_WINDOW`, 1 of 1,500 |
| A ballot that was signed just before a boundary, on a proposal decided meanwhile, was never recorded | `LOST_BALLOT`, 29 of 1,000 |
| A leader that served only its monitors kept a window for 10 s | `PROPOSAL_DELAY` |
