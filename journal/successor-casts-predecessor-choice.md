# A new node signed the choice of its ID's previous holder

**Found by** an independent model-run test of operator procedures. A node voted yes and was banned. Another member's node took its ID, and recorded a late yes
against its own policy. A regression of [the search for earlier ballots](image-checkpoint-changes-choice.md).

**Cause.** `DecidedProposals` found this node in earlier epochs by its ID alone. That also refused the successor's differing manual vote, and acknowledged a late vote
that readers ignore, because the deciding epoch had the ID under another member.

**Fix.** `NodeLineage` starts from an epoch with this node's key. It goes back through key rotations and through readmissions with the same key, and through nothing else.
A replacement by the same member within one boundary [cannot be told from a rotation](reused-id-late-vote.md), and stays open (`knownIssueASuccessorWithinOneBoundaryInheritsAChoice`).

**Test.** Seen failing without the fix: the four successor cases of `DecidedProposalsTest.onlyTheSameNodeIsBoundByAnEarlierBallot`. One rerun with real processes passed.

**Cost.** One epoch lookup per boundary between the outcome and this node's present key, or the latest epoch if none holds it. Not measured.

## Under rules version 4

`NodeLineage` is gone. The policy never takes a choice from the chain, and a tally is by voter number, so a successor finds blanks. `LateBallotsTest.aSuccessorInheritsNoChoice` replaces the ID within one boundary
and within two; it fails if the deciding snapshot is searched by node ID. On real processes, a successor of the same member, admitted in the boundary of the ban, recorded its own no on an open and on a decided proposal on which
its predecessor had voted yes.
