# `evidence submit` printed another entry

**Found by** a model-run test of the guards, on real nodes. For an honest successor's pair under a retired key, the command printed the offense of the banned predecessor
with the same ID. The ledger had entered a conflict without blame.

**Cause.** The command took any offense with the same node ID and kind, and a later epoch or the same highest number.

**Fix.** It follows the ledger's keys: an offense never stands for a pair without blame, and an entry of another epoch must have the same voter number. That costs one read of
an epoch per candidate. Comparing the evidence's bytes would not do, since one entry stands for every later pair of its node and epoch.

**Test.** `EvidenceCommandsTest.aConflictIsNotAnsweredWithAnEarlierOffense`, which failed before.
