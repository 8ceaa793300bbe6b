# One broken link lost an acknowledged late vote

Found by an independent model-run test of the network. A node could not reach the leader of an idle cluster, and its late no was never recorded.

**Cause.** A late record went only to the leaders, and an idle cluster never changes its leader. Every other input is escalated.

**Fix.** An overdue late record is escalated too. Other nodes hold and forward it only while its signer has credit for a block. The leader
verifies a forwarded record before it pools it, so that a forgery costs its sender and not the signer.

**Test.** Seen failing without the fix: `LateBallotTest.aLateRecordReachesAnIdleLeaderThroughTheOtherNodes`.

`LeaderChangeTest` required that no escalated late record causes a write, which this fix contradicts. It now spends the signer's credit
first, as direct records always could, and then requires the same.

**Cost.** Nodes count credit from their own start, so a faulty signer can make a restarted leader lose an idle window. Not measured.
