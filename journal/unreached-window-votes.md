# Conflicting votes for a far window never met

Found by a model-run reading of the manual and the code, which excused it.

**Cause.** A vote over a window ahead waited for that window, and was compared only with its sender's other early votes.

**Fix.** After 3 s its holder verifies it and sends it to the epoch's fixed aggregators. They compare it with the early votes of all senders,
and verify both before they form evidence.

**Test.** Seen failing without the fix: `DurableClaimTest.votesForAWindowThatIsNeverReachedMeet`. `aForgedEarlyVoteAccusesNobody` guards the verification.

**Cost.** Up to 4 pairing checks and 48 small messages a second at a node that holds such votes. Not measured.
