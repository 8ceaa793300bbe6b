# A successor cast its predecessor's manual vote

**Found by** a model-run test of the core. A node voted yes by hand and was banned. A node of another member, with the same ID and new keys, started on its data directory.
It cast that yes, the proposal passed, and its own operator's no was `conflicting`.

**Cause.** `manual-votes.db` keyed a vote by the proposal alone. `held-ballots.db` and `instructions.db` did not name their owner either: the successor kept the holds,
and counted and relayed the other member's instructions if an officer was on both boards.

| Option | Verdict |
| --- | --- |
| Delete the stores when the voter number changes | A start sees the old state first, so the change can precede the process |
| Give the rows of earlier releases the voter number of the first start | A successor that fetches a checkpoint first would adopt them |
| **Each row names its voter; a vote without one counts only if this voter was in the opening snapshot** | Chosen. It needs no migration step. |

Only the last was built. Instructions already name their member, and are filtered by it.

**Cost.** 4 bytes per vote and per page of holds. A node that joined after a proposal opened, and voted on it under an earlier release, does not cast that vote again after a key change;
its operator can. An earlier release cannot read the new rows of votes.

**Tests.** `LateBallotsTest.aSuccessorInheritsNoStoredVote`, `aSuccessorInheritsNoHold`, `InstructionRelayTest.aSuccessorOfAnotherMemberNeitherCountsNorRelaysStoredInstructions`.
