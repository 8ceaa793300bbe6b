# A late vote waited for a fence that nothing requested

**Found by** reading the restart path for votes that a fence, an abandoned anchor or a key change voids.

A node that has lost its fence, as after a restart of its separate signer, signs another only when a ballot waits. That keeps two processes with
one key from replacing each other's fences for ever. But a late manual vote, and each page that the policy has postponed, first ask the signer which
positions are blank, and that lookup needs the fence too. On an idle ledger nothing else asked for one. The node reported `ready`, answered each
such vote with `unavailable` until its deadline, and never loaded the postponed pages, so their ballots were lost.

A lookup that fails for lack of a fence now requests one (`CastingRestartTest.aLookupOfBlankPositionsGetsANewFenceOnAnIdleLedger`).

Also read, without a find: the release of pending records, the scans after a key change, the signer's resolution of openings, the replay of hot
tallies across a key change, and the stored manual votes.
