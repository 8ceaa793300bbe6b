# Restored votes delayed a proof

**Found by** `DurableSignatureTest.aStoredVoteMeetsAConflictingOneAfterARestart`, when [a change to the leaders](leader-terms.md#two-more-races) shifted its schedule. After a power loss of all nodes,
a double vote had no entry within 10 s. The passing schedule had forwarded the same needless votes, but not ahead of the offender's.

**Cause.** A window's row omits the votes that its certificates include, and the log still has them. A restart took each for a new vote in an old window, which is forwarded even if it agrees with the chain.
Forwarding is paced, and a signer's vote for an unknown block goes last, so the conflicting vote waited behind them.

**Fix.** A restart does not forward a vote of a stored window that one of its certificates includes.

**Test.** `aRestartForwardsNoVoteThatAStoredCertificateIncludes` failed without the fix.

**The limit of a row.** A row also keeps only 1,024 other votes, and those beyond it looked late too: 20 simulated nodes forwarded such votes after a power loss. A restart now forwards
a vote beyond its signer's share only if the chain contradicts it. `aRestartForwardsNoVoteThatExceededTheLimitOfItsRow` failed without that.
