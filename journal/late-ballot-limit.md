# Late ballots could exceed the limit of a receipt file

**Found by** a model's reading of `LateBallotReader`. It listed each signer's first late ballot per epoch and form, and a receipt file holds
2,048. A test confirmed that the list grew with each epoch; a list above the limit was not produced.

**Fix.** The reader lists only the first late ballot of each node of the entry's snapshot, which has at most 2,048 nodes. No verifier used the others.

**Test.** `BallotArchiveTest.listsOneLateBallotOfANodeThatRepeatsItInEachEpoch`.

**Cost.** None.
