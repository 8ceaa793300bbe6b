# One recovery query made a node verify hundreds of sets

**Found by** the simulator: seed 2279 failed `WORK`, with 572 checks for one message.

**Cause.** A held set was verified only when something depended on it, and a recovery reply depends on all sets of its receiver. Forwarding verifies them
over time, but a restart forgets the results. The budgets of a heavy faulty signer hold some 10,000 sets.

**Fix.** A set is verified on arrival, or as a start loads it, if its budget holds 64. That also bounds the checks of a search for changed choices, and of a full budget.
The reply could not leave sets out, since a restored node needs them all, nor send them unverified, since the first forgery ends its receiver's checks.

**Test.** `DurableClaimTest.aRecoveryQueryDoesNotMakeARestartedHolderVerifyEverySet` failed with 902 checks before the fix.

**Cost.** One Ed25519 check per set beyond those 64, also at a start. Not measured.
