# A vote for a final block missed a rival that came earlier

**Found by** an independent model-run test of the evidence fixes, on real processes. Two nodes of an idle ledger got the two votes 35 s apart, and no offense entry followed.

**Cause.** Only aggregators keep a broadcast vote, its forwarding ends after 30 s, and nobody forwarded a vote that agrees with the chain.

**Fix.** A vote for a past view is also forwarded if it arrives 10 s after its window's last certificate or commit. An earlier one is in time for the rival's broadcasts.
Keeping every broadcast vote would cost each node a pairing check per vote.

**Test.** Both cases of `DurableClaimTest.aVoteThatAgreesWithTheChainMeetsAnEarlierRival` failed before the fix.

**Cost.** An honest vote that is 10 s late is broadcast too, within the existing rate limits. Not measured.
