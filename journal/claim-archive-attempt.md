# An archive of expired claims (failed attempt)

**Found by** model-run readings of the manual and the code. A claim leaves no proof if it expires before its rival comes, if padding displaces it, or if its rival
is of another epoch. A late record that reaches no block is not held at all.

**Attempt.** Expired and displaced claims moved to an archive of 8 MiB without a time limit, with its own file. Arriving claims were compared with it,
and its ballots with late records and other epochs. It took about 1,000 lines with tests, and no change of rules or messages.

**Result.** The cases of padding and of another epoch got their entries. But the archive was on the heap: one flooding signer made a node retain 9.3 MB,
where `BallotLoadTest` allows 512 KiB, and two cases of `FloodTest` failed. Six new tests of expiry failed in their set-up, so that case was not shown fixed.
The change was not merged; smaller fixes followed for [expiry](expired-ballots.md) and for [other epochs and late records](unrecorded-changed-choice.md). The archive needs an index on disk, and any bounded one only raises the size of the flood that defeats it.

**Not attempted**, by reading:

| Case | Obstacle |
| --- | --- |
| A rejoin after both choices | The state keeps only a node's last rejoin of an epoch, so a fix changes the state hash. An offender could also rejoin before its second choice. |
| A late record before the opening | Within an epoch, only the search must change. Across epochs, the rules must. |
| A node's leaked retired keys accuse it | Such a forgery looks like real evidence that comes late, which never expires. It is [reproduced, and open](retired-keys-accuse-node.md). |

**Tests.** The `knownIssue` tests of `DurableClaimTest`, `ChangedChoiceTest` and `ChoiceConflictTest`.
