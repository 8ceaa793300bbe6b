# A dry run failed on a key that changes often

**Found by** an independent model-run test of clients. With three honest URLs, a round trip of 200 ms and 20 changes of the key a second, `propose --dry-run`
exited with 3: "no two nodes agree". A regression of [the confirmation by a second node](one-node-believed.md).

**Cause.** Two answers had to be equal, and a commit lay between any two requests.

**Fix.** `DryRunInterpolation` accepts an answer whose versions lie between those of two answers of another node, if one of them has the same epoch, weights and verdict.
Concurrent requests were rejected, since nodes at different distances would still differ.

**Test.** `FaultyNodeTest.previewsAProposalOnAKeyThatChangesBeforeEachAnswer` failed without the fix. `DryRunInterpolationTest` covers false answers.

**Cost.** In such a result, a value that only one node gave is null, and such a reason is replaced by a fixed text.
