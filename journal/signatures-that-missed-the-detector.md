# Three more signatures missed the detector

**Found by** models that read the code for every wrapper of a signature. Each case was then shown in the simulator, and none on real processes.

| Signature | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| A record that only an abandoned block holds | The detector saw only final blocks | A commit passes on the valid blocks that it excludes. Their records take the path of [skipped ballots](expired-double-ballot-in-block.md). | `HeldRecordTest.aChoiceThatOnlyAnAbandonedBlockHoldsIsCompared` |
| The BLS signature of a record whose Ed25519 signature is invalid | The holder dropped the whole record, although a leader can count that signature | The holder keeps it as an aggregate of one signer, and verifies it only under its message's epoch, since an index can change its voter | `BallotAdmissionTest.conflictingBlsSignaturesOfRecordsWithInvalidSignaturesAreProved` |
| Two records with different anchors, of which a block could not be read | One failed read counted as a finished comparison. An archived block always fails its first read. | The comparison is repeated every 10 s | `HeldRecordTest.aPairWithTwoAnchorsWaitsUntilANodeHasTheirBlocks` |

Holding an abandoned block's records as received ones was rejected on paper: after each change of leader, every node would forward hundreds of them to the new leader.

**Cost.** About 16 nodes compare an abandoned block's records with their tallies, within the work of one maintenance run, and send nothing. Only an invalid record causes a pairing,
and a run has two. At first each pairing took 25 Ed25519 checks of the run's shared budget. Forging relays then delayed a valid offense beyond 15 s
(`RecordAdversaryTest`, `FORGING_RELAY` on 22 nodes).

**What remains.** The records of an invalid block are not compared. Their signatures are unverified, so they could displace valid ones.
