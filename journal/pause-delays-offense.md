# Late records after a pause delay an offense entry (open)

**Found by** an independent model-run test of the brief's failures. Of 8 nodes at 3,000 proposals/s with webhook votes, 22% of the weight paused for 30 s.
A changed choice that followed got its entry after 16 s, in both runs, and after 0.1 s without the pause.

**Cause.** The returning nodes record their answers as late records. One thread compares each item with the history, in chain order, which took
17 to 20 s of CPU time on every node.

**Why it is open.** No fix has been built. Another order only moves the wait to an offender in the middle of the queue, and a cheaper search only
lengthens the pause that it takes. A queue per signer would bound the wait by the offender's own records, and needs an index by signer.

**Test.** `ChangedChoiceTest.knownIssueAnOffenseEntryWaitsForTheSearchesOfEarlierRecords`.
