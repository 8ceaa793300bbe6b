# An ID with a wrong digit matched a decision

**Found by** an independent model-run test of the operator's tools, in 2 of 2 runs.

**Symptom.** With the last digit of an ID changed, `ballots vote` answered `late`, the vote was never recorded, and the right ID was then refused. `extract receipt` saved another proposal's receipt.

**Cause.** The index holds 20 of an ID's 32 bytes, and the lookup did not compare the rest.

**Fix.** The one lookup that all routes and commands share compares the entry's ID.

**Test.** `BallotArchiveTest.findsNoDecisionForAnIdWithAnotherLastDigit` failed without the fix.

**Cost.** A successful lookup reads the entry once more. An absent ID, as in each new submission, costs nothing.
