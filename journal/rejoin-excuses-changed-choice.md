# A rejoin after both choices prevents the offense entry (open)

**Found by** an independent model-run test of the evidence fixes. A faulty node contradicted its yes in a late record, and rejoined before the evidence reached a block.

**Cause.** No signature says when within its epoch it was made, so the rules excuse both choices after any rejoin in their epochs that follows the opening.

**Why leaders cannot close it.** A leader already takes the evidence that it holds before rejoins, and a rejoin in the same block excuses nothing. It could also
hold a rejoin until that node's records are searched. That was not built, because it stops no offender:

- The offender can rejoin before its second choice, or before both, when no offense exists.
- It can put its rejoin into a block of its own.

And it would delay the return of an honest node, which has many late records just then. Binding each choice to its signer's last rejoin would close the case
of the title, but changes signed bytes. Even then an offender could rejoin between its choices, like a node that has lost its journal.

An independent check added two points. If both choices are in blocks below the rejoin, the chain proves their order, so new rules could close that case with the same signed bytes.
And evidence with a late record waits for the outcome, so an ordinary restart before the deadline can excuse the offender too.

**Tests.** In `ChoiceConflictTest`: `knownIssueARejoinAfterBothChoicesPreventsTheEntry`, `aRejoinInTheBlockOfTheEvidenceExcusesNothing`, and the excused case `rejoin yes pass late_no`.

## Under rules version 4

Fixed. A record names its anchor, so the ledger can order it against a fence. Only a fence between the two anchors excuses, and not even that one if the second record can count. Tests: `HeldRecordTest.aFenceBeforeOrAfterBothChoicesExcusesNothing` and `aFenceBetweenTheChoicesExcusesNoRecordThatCanCount`. Blocks of version 3 keep the old rule.
