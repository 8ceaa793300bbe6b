# Tests after the switch to rules version 4

The switch changed or removed many fault tests. A model that wrote none of the code compared `2cc892d0` with `56dc1a63`.
Most scenarios still run, but not all as strictly.

## Counts

A script listed the annotated test methods, and matched the missing ones with their authors' accounts.

| Module | Before | After | No longer under that class and name |
| --- | --- | --- | --- |
| simulation | 481 | 469 | 175 |
| consensus | 311 | 248 | 88 |
| faults | 45 | 52 | 2 |
| node | 546 | 551 | 82 |
| client | 45 | 41 | 13 |
| cli | 218 | 231 | 27 |

Of these 387, 45 have the same name in another class, the accounts name 236, and they cover 99 by class or pattern. Of the other 7,
4 have a successor in their class. The last 3 are `BacklogBenchmark`, `ReplayBenchmark` and `StateMachineBenchmark`, which `83db99c1` deleted
with the old path. Every named replacement exists, two of them under a newer name or as a pattern.

The review read the diffs of the invariants, the random scenarios, the faults module and the tests below. A script compared the assertions of
the methods that kept their names. The bodies of most renamed tests were not compared, above all in node, client and cli.

## Tightened

| Test | Weakness | Now |
| --- | --- | --- |
| `UNPROVED_CONFLICT` | One entry of an offender, in any epoch, settled all its contradictions. A planted ledger that enters an offender only once passed 500 seeds. | It needs an entry of that epoch, unless the number already has one. `enteringAnOffenderInOnlyOneEpochIsCaught` plants that fault. 209 cases of `RandomScenarioTest`, 40 of `RecordAdversaryTest` and 40 random upgrades pass. |
| The planted fault of a full quota | Removed, because 500 random seeds missed it | `aFullQuotaThatRefusesNewRecordsIsCaught` runs a scripted scenario |
| An escalation past a signer's full limit | Its replacement did not fill the limit | `RecordPoolTest.anEscalatedRecordIsRecordedAlthoughItsSignersLimitIsFull` |
| `LargeDecisionsTest` | Casting without the policy rightly keeps the policy's reads out of the count, but nothing showed that a ballot was sent | All 150 must be sent, and reads count for 2 s after the expiries |
| `aTimelyBallotDoesNotWaitForOverdueOnes` | It bounded the block's timestamp, which is that of the first input: 312 ms. The commit comes after 640 ms. | It also bounds the commit against a run without a backlog, which takes 320 ms. The slack of 400 ms is fitted to these figures. |

Two attempts at the last row failed. A limit of 500 ms on the commit was a guess, below the 640 ms. The rank among the passed proposals
shows nothing, since all 1,500 others expire. So the backlog does delay that ballot, by 320 ms; the cause was not traced.

The promises said that a node writes every signature, and that an accepted choice survives a restart. A full quota refuses a signature, and
a restart asks the policy again for a choice that is not journaled. The page now says so, and that the upgrade voids ballots and can be withheld.

## Still weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `DurableProofInvariant` | 3 ms for a write became 293 ms in random runs | It matches the [batched log](signature-log.md), and the promise is weaker by as much. It also excuses signatures that should be written at once; only `HolderCrashScenario` holds those to 3 ms. |
| `RECEIPT_COST` | No bound on the blocks that a receipt reads | A lost guarantee, on cost only: by reading, a voter that fragments its ballots raises it. |
| `ReplayTest` | A node voted during a replay, and now within 1 s after it | A lost behavior. A long replay can let a proposal expire that needs this node. |
| `ExtremeFieldTest` | One peer's forwarded records: 48 KiB became 1,280 KiB | The pool's stated limit, with 16 MiB for all peers. The test is right, and the exposure is larger. |
| `BallotLoadTest` | Entries per block: 2, 256 and 2,499 became 4, 380 and 5,462 | The rules' bounds on work changed. Acceptable; 4 and 380 were not derived again. |
| `AtomicBacklogTest` | Expiring proposals no longer precede the others of their page | Acceptable: a page is decided by position, and all 10,040 must pass. |
| `BallotAdmissionTest` | Two conflicting BLS signatures in records with invalid Ed25519 signatures need no entry, unless one counts | No outcome is wrong, but that double signature can go unproved. |
| `UpgradeTest` | Nothing tests the return of a node that halted before an unknown version | A gap. It needs a stand-in for version 5. |
| `OversizedClaimLogTest` | Nothing starts from a released log of over 64 MiB | A gap. `LogEntryTest` decodes one released chunk. |
| `ManyFaultySignersTest` | A cluster of 600 nodes became 60 and 40 faulty signers | The total limits are not tested at full size. |
| `FILLS_QUOTAS` | Random runs miss the planted fault of a full quota | That adversary needs a port to the new quotas. |
| `OffenseObserver` | It expects an entry only for two records with one anchor, which is final within 5 s | Pairs with different anchors are left to the scripted tests. |
| `BALLOT_RATE` | One bucket per voter became three, one of them doubled | It follows the rules' buckets, and its planted-fault test remains. |

## Sound

- `FaultyNodeTest` waits for late ballots before it compares two reports. They were of different heights; the comparison is unchanged.
- The history checker accepts an outcome after the deadline only if blocks had recorded its weight by then, and checks each counted ballot
  of its receipts likewise. `no_lost_ballots` has lost its excuse for boundaries, and a run no longer ends with an epoch that reopens proposals.
- `DoubleSign.isProvenBy` accepts an entry of the next epoch for ballots only, and the checker only for a proposal of the offense's epoch.
  One entry can thus settle the attempts of two epochs. The recorder's timer does not check the proposal, so it can stop early.
