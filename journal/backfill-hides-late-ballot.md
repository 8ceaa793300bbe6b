# A backfilling node served a tally without a late ballot

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node restarted 250,000 decisions behind, and took a checkpoint. Until its backfill ended, its tally of an older decision lacked a late `no` that lay in the gap.

**Cause.** Only the heights of the decision's own epoch were checked for a gap. Late records and ballots of later epochs are found through index rows, which a gap lacks.

**Fix.** The late ballots of a decision below a gap are unavailable. That also keeps a node from overlooking its own late ballot there.

**Test.** `BallotArchiveTest.refusesLateBallotsWhileAGapFollowsTheDecision` failed without the fix.

**Cost.** During a backfill, a node answers `503` for the tallies of those decisions, and for late votes on them. Their receipts still work.
