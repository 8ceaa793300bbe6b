# Packages by role, and one step loop

## The problem

`consensus` was one package of 61 files, in which the rule for a safe parent stood between two resend timers. A review
deleted four signing guards, and no test failed. Three things made the code hard to check:

- **Callbacks re-entered the epoch.** A vote could complete a certificate, whose callback advanced the epoch, committed a
  boundary block and replaced the epoch's instance, all inside `VoteCollector.onVote`. Each caller had to ask afterwards
  whether its epoch was still open; `EpochInstance` did so eight times.
- **State had no owner.** `Outbox`, `Recovery`, `ReadBarriers` and `ChainSync` read the fields of whichever instance was
  current, and four classes wrote the flags of `PendingBlock`.
- **A rule could not be tested alone,** because it needed a host, a signer and a finished recovery around it.

## Options

| Option | Verdict |
| --- | --- |
| Only move the files | Done first, in `9470619`. It left the four classes above in a cycle with the root package, and hid no state, since most members had to become public. |
| Components return effects, which a runtime executes | Not built. `Host` already takes all I/O out of the module and makes runs reproducible. A list of effects would add a type per effect and change every component, for the same guarantee. |
| Queue every callback as its own task | Not built. A vote would wait behind the messages that are already queued, which changes latency. |
| **Handlers change state; the loop acts when they return** | Chosen. `requestAdvance()` sets a flag. A wrapper around `Host` turns each callback into a step, so no component can forget to end one. |

Long-lived components now receive the parts of an epoch that they use when it starts. `Recovery` returns the first
signable view, where it used to call the instance. `BlockTree` alone writes `PendingBlock`. The rules moved to `safety` as
functions of the certificates, the tree and the node's own votes.

## Behavior and speed

Before: `6593612`. After: `5e07593`. The package move before them changes no logic.

| Check | Before | After |
| --- | --- | --- |
| `bin/simulate sweep --seeds 1000`: violations; blocks; epoch changes | 0; 73,266; 1,776 | 0; 73,327; 1,778 |
| `bin/simulate latency`, 64 nodes, 1,000/s for 5 s, independent votes, seed 1: p50, p99, max | 192, 272, 322 ms | 192, 272, 322 ms |
| Seed 2 | 206, 275, 325 ms | 206, 275, 325 ms |
| Seed 3 | 219, 276, 308 ms | 219, 276, 308 ms |

The sweeps differ slightly, as expected when epochs start and barriers complete later within a step: the random draws
change order. The simulator's cost model charges nothing for the wrapper, which allocates one or two small closures per
step, so only a timing of real nodes can show its cost.

A wrong turn: the first comparison showed a p50 of 221 ms before and 192 ms after. The baseline was older than a change to
the snapshot format, so its snapshot hash drew other leaders. Short runs are comparable only with the same schedule.

## The four guards

Each has a unit test in `VotingRulesTest` and a scenario in `SigningGuardTest`. With the guard deleted:

| Guard | Unit test | Scenario |
| --- | --- | --- |
| The block is durable before the vote | Fails | Fails |
| The signer is the scheduled leader | Fails | Fails |
| No proposal in the first window after a rejoin | Fails | Fails |
| No ballot for a batch of a later window | Fails | Passes |

The last guard is redundant today: ballots are cast only for batches of the tip state, and the tip never lies in a later
window. It stays, because the rejoin rule depends on it and the choice of the tip is a matter of speed.

## Logic that existed more than once

The API's queue and the leader's pool now share `FairQueue`, and the leader schedule and the load generator share
`WeightedSampler`. The generator's distribution is the same, but a seed draws other members and keys than before. The node's
own backlog in `PendingProposals` is not such a queue: it is indexed by deadline and by send time, and members take no turns in it.

The leader's queue first used a set of signed proposals. That would have let a sender queue one proposal under thousands of
signatures, all in one hash bucket, so its items compare by proposal ID.

## Log framing

The block log, the ledger's segments and the signing journal each frame records with a CRC-32C, in three layouts that
stored data fixes: a salted checksum after the length; a checksum before a length and a height; and a line of hex. They
also treat damage differently: stop, search for the next frame, or refuse the file. A common framer would need an option
for each of these differences, so they share only `Checksums`.
