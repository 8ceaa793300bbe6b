# Separate late votes are lost after a boundary in an idle cluster

**Found by** an independent model-run test of votes.

**Symptom.** After a weight change, `ballots vote` acknowledged 24 late votes, one command each, and the chain recorded 17. Without the boundary it recorded all.

**Cause.** A boundary resets a signer's [credit for late records](late-records-in-idle-cluster.md) to 16. An idle cluster then writes one of its records a minute, and the others can miss their deadlines.
By reading, a leader's restart does the same, and so do over 256 records after a burst.

**Still open.** No fix has been tried. A record could be free if the chain lacks one of its choices. The outcomes are unaffected, and one command for all IDs needs one record.

**Test.** `LateCreditTest`, with a control.

## Under rules version 4

No credit exists: a record is valid if it adds a ballot. `CastingTest.separateLateVotesAreRecordedAfterABoundary` records all 24, and failed with one late record a minute.
