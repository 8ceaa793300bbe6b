# `ballots vote` waits for the ledger

**Problem.** The command exited with 0 once one file, `manual-votes.db`, held the vote. If that file was corrupt before a block held the ballot, an acknowledged vote was lost.
It also exited with 0 for `no` if some of the given nodes had voted yes: their result `decided` named no choice. `report` then let the late no outweigh the counted yes,
and listed as a dissenter the member whose ballots had passed the proposal.

| Option | Result |
| --- | --- |
| A second local copy of the vote | It shares the disk, and shows no earlier choice |
| The command polls the tally | It needs no change in the node. But it moves and verifies every node's ballot, for each of up to 1,024 proposals, from each URL. |
| The node holds the request until the commit | It needs a waiter per vote in the ballot path, and a timeout in each proxy |
| The answer has `recorded_choice`, and the command repeats the request (chosen) | The request is idempotent, a repeat covers only the pending proposals, and it stores a lost vote again. HTTP callers can do the same. |

These are arguments; none was measured. The choice is the word of the operator's own node, which holds the key anyway. `tally` proves it.

`report` now takes a member's choice and dissent from its counted ballots, and from the late ones only if it has none. `split_count` still shows a differing late ballot.

**Test.** `CheckedResultsTest.aVoteIsInTheLedgerWhenItsCommandSucceeds`, `aVoteThatNoBlockHoldsTimesOut`, `aVoteFailsIfANodeHasAnotherChoice`, and `ParticipationTest`.

**Cost.** The command takes at least one more request and 100 ms. On four loopback nodes, four commands of 1,024 votes each took 1.1 to 1.4 s. It exits with 3 while a node cannot get its ballot recorded, such as without its signer.
