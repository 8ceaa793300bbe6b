# A restart opened a proposal that its member had withdrawn

**Found by** a model's reading of the journal, and reproduced on five nodes. A node without a quorum acknowledged a proposal and its withdrawal, and was restarted.
It submitted both again. A block takes a withdrawal only after the opening, and automatic ballots can pass the proposal first.

| Option | Verdict |
| --- | --- |
| Let a block hold a proposal with its withdrawal | Not built. It changes a rule of execution. |
| Delete both from the store | Not built. A leader or another node may hold the proposal, and the withdrawal must then follow. |
| **Keep both until the deadline, and submit only the withdrawal** | Chosen |

**Cost.** The proposal gets no entry unless somebody submits it again, so `withdraw` reports an unknown result. A proposal that a leader or a running node's outbox already holds
can still pass first, as any open one can; `withdraw` then exits with 1.

**Test.** `SubmissionDurabilityTest.receivedSubmissionsSurviveAStopOfEveryNode` expected the restarted node to open and withdraw it. It now expects no opening, and the withdrawal after another node opens it.
