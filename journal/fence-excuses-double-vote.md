# A fence excused a choice against a counted ballot

**Found by** [the model of fences](ballot-models.md#the-offense-that-a-fence-still-excuses). An offender's yes counts. It commits a fence, signs no, and lets the deadline pass or fences again. The ledger entered only a conflict without blame.

**Cause.** A fence excuses two records because an honest node can have lost the first. It cannot have lost one that a block held, but the evidence did not show that, and the state forgets a page after its deadline.

| Option | Verdict |
| --- | --- |
| The tally stands for the inclusion | Wrong: the model accuses an honest node that was wiped twice |
| Tools assign the blame from the stored blocks | No new rules, but `offenders`, which policies and bans use, would still lack the node |
| The inclusion is part of the entry's evidence | Both verifiers and every proof of an offense would change |
| **Only the block's input has the inclusion** | Chosen. A verifier already relies on the quorum for whether a fence excuses a pair, and `audit` checks the rest. |

**Fix.** From [rules version 5](rules-version-5.md) on, the node that finds the counted record in a stored block adds that block's header, its path to the second anchor, the hashes of its parts, and the part. Such a pair is an offense whatever fence lies between. A key change still excuses it.

The design on paper had a flaw. A body's hash covers whole parts, a part could hold 1.75 MiB of records, and a block takes 128 KiB of evidence. An offender that leads could hide its record in a large part.
A Merkle tree of records would cost every node a hash per record, so a part now holds at most 64 KiB of them. Leaders with relays already sent parts of 48 KiB.

The model had checked the inclusion only with an honest voter and with an offender. It now also does with a stolen key, a compromised node and a paused process.

**Cost.** Such evidence has up to 95 KiB, so a block may hold only one. Two records that a client submits, and one in a large part of a version 4 block, still give a conflict.

**Tests.** `HeldRecordTest.aFenceExcusesNoChoiceAgainstACountedBallotThatCannotCount` replaces the test that pinned the conflict. `InclusionTest` has the rules, six forged inclusions and the limit of a part.
