# A vote on a block expired before its rival came (partly fixed)

**Found by** the search for siblings of [the expired ballots](expired-ballots.md), and reproduced in the simulator.

**Cause.** A node dropped a window's votes 30 s after its last use, and refused a vote for a dropped window.

**Fix.** Only size limits drop a window. Beyond them it keeps the votes that disagree with the chain, in an equal share per signer, so other nodes' votes displace none.
A vote for any past window is held and forwarded, at a limited rate. Nobody forwards a vote that agrees with the chain, so a node that starts gets the rivals that it may have missed.
Claims of the next epoch wait without a time limit; that part has no test.

**What remains.** Later blocks displace a vote that agrees with the chain (`DurableClaimTest.knownIssueLaterBlocksDisplaceAVoteThatAgreesWithTheChain`).
A collector gets 20,000 such votes a second, and any can be contradicted later. Keeping 4,096 old claims, not 512, already failed the bound of `RestoredDiskTest` on the claim log.
A holder that is paused or cut off has [its own fix](absent-holder-misses-vote.md).

**Test.** Seen failing without the fix, in `DurableClaimTest`: the four cases of `aVoteMeetsARivalThatComesMinutesLater`, `aVoteReachesTheRestartedHolderOfARivalThatAgreesWithTheChain`,
and `aVoteOfAClosedEpochIsNotForwardedForever`, whose bug came with the fix for ballots.

**Cost.** Up to about 18,000 more claims on the heap and in each generation of the claim log. Not measured.

## Under rules version 4

Fixed within the bounds of [the table of votes](vote-table.md). Tests: `DurableSignatureTest.laterBlocksDisplaceNoVoteThatAgreesWithTheChain`, `aStoredVoteMeetsAConflictingOneAfterARestart` and `aVoteOlderThanTheTableIsComparedWithTheStoredCertificates`.
