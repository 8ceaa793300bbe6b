# Held claims had no total limit

**Found by** a model-run review of the code, and reproduced with the real claim stores of one node among 600, of which 591 light ones flood. It was not run on real processes.

| Flood | Heap before | After |
| --- | --- | --- |
| Ballots, 4 epochs | 479 MiB | 227 MiB |
| Votes, 3 or 5 epochs | 147 to 158 MiB | 61 to 64 MiB |
| Late records, 9 epochs | 90 MiB | 33 MiB |

The figures are the simulator's estimates. A node holds up to 13 epochs. Beyond 64 MiB of log, a start also dropped the oldest claims of all signers, and it loaded late records without a limit.

**Cause.** Every limit on recent claims was per signer and epoch, and the fault bound limits weight, not the number of nodes.

**Fix.** Votes, ballots, late records and the loaded log each have [a total](../docs/internals/evidence.md). Beyond it, only a node that exceeds its share loses claims.
Sets in its name are verified first, since a relay can forge them. Smaller limits per epoch were rejected on paper: one set of the largest size per signer is already 35 MB,
and honest nodes leave the most unrecorded sets just as an epoch closes.

**Tests.** The four cases of `ManyFaultySignersTest` and the three of `OversizedClaimLogTest.aFloodDisplacesNoClaimOfAnotherSigner` failed before the fix.
The simulator's estimate omitted byte buffers, and so all late records; it now counts them.

**Cost.** One pass over the held claims per 4 MiB of arrivals, not measured. While a total is reached, an offender needs less padding to push out its own signature.
A share counts every valid signature of its node, also an old one that another node sends again. The totals do not limit the files, which grow at the rate of accepted claims for two retention periods.

**Still open.** A later model-run review named both as bugs. `DurableClaimTest.knownIssueSetsThatAnotherNodeReplaysDisplaceABallotOfTheirSigner` shows the first for a signer's budget, and
`ManyFaultySignersTest.knownIssueTheLogGrowsBeyondTheBudgetOfASigner` the second. Two fixes were rejected on paper: charging the sender would let an offender fill the share of an honest relay,
and a limit on the files would let a flood and a restart erase a signature.

## Under rules version 4

Both remaining bugs are fixed. Each copy of a record counts against its sender (`DurableSignatureTest.recordsThatAnotherNodeReplaysDisplaceNoBallotOfTheirSigner`).
A generation of [the log](signature-log.md) ends by size, and a record that is displaced before the next write never reaches it (`EvidenceCostTest.aFloodDoesNotGrowTheLogOrDisplaceAnEarlierSignature`).
