# After a restart, automatic votes gave a member a third of the weight

**Found by** an independent model-run test of histories. A member proposed a weight that gave it 33.6%, and lowered another weight. Restarted
nodes then saw 32.9% and voted yes. The member restored that weight, and passed the proposal without any other operator.

**Cause.** The policy judged the current snapshot. The ledger lets a dominant change pass if it was dominant on the opening epoch's snapshot,
because it assumes that operators approved it. A policy reload had the same effect as the restart.

**Fix.** An automatic yes becomes `manual` if the change is dominant on either snapshot. In the same run no node votes automatically.

**Test.** Seen failing without the fix: `PolicyEngineTest.aProposalThatWasDominantInItsOpeningEpochAwaitsTheOperatorInLaterOnes`.

**Cost.** The policy thread loads an earlier snapshot for a carried change of weights or membership. Not measured.
