# Two wrong answers to the operator

Both were found by reading, in independent model-run tests of storage and of history.

**Any error on opening the manual votes advised deleting them**, also a held lock or a full disk. Only corruption, a missing file or a
lost write does so now. Test: `ManualVoteStoreTest.onlyDamageAdvisesDeletingTheVotes`.

**`not_awaiting` for a proposal without a ballot of the node** was seen in 4 of 150 votes. One cause is visible in the code: the state can
hold an outcome that no stored head covers yet, so the proposal was neither open nor decided. The route now runs a second read barrier
if a proposal is not open, which costs one round trip. No test reproduces this race, so it is not shown to be the cause of those four.
