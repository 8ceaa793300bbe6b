# A node with overdue ballots forwarded no claims

Found by a model-run reading of the manual and the code, which excused it.

**Cause.** Under overload most unrecorded sets are honest, so a node neither indexed nor forwarded any, and they could expire meanwhile.

**Fix.** Such a node indexes one set per signer and forwards 4 KiB every 500 ms. A set does not expire before it has been forwarded and compared.

**Test.** Seen failing without the fix: `DurableClaimTest.claimsMeetWhileAllBallotsAreOverdue`. `BallotRouteTest` required that no set is forwarded,
which is the bug. It now requires that some are, and none twice within 5 s.

**Cost.** In an overload, each holder sends 8 KiB a second, or two larger sets, to 12 nodes. Not measured.
