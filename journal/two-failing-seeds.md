# Two of 20,000 simulation seeds failed

## 504502: an honest leader lost its window

Three faulty nodes send signatures that cancel each other. The next leader had caught all three, and dropped their messages.

| Time, ms | Event |
| --- | --- |
| 3,798 | A faulty collector forms the nullification of view 1. Two honest nodes accept it, and start to wait for the leader. |
| 3,799 to 3,861 | The leader gets it from the three nodes that it ignores. The honest votes alone are no quorum. |
| 3,960 | The leader asks a random peer, which lacks it too. |
| 4,160 | It asks a peer that has it. |
| 4,228 to 4,240 | The waiting nodes time out. The leader proposes at 4,233. |

**Fix.** A node that has waited half of the view timeout for a window's first notarization sends its certificates to the leader, once. Accepting certificates from ignored nodes was rejected on paper,
since each invalid one costs a pairing check. The cost is one message per node in a window that starts late, which was not measured on real nodes.

## 515760: the chain lacked an honest yes

The checker was wrong. A faulty leader sent a block with a proposal of its own 20 ms after its window had ended. An honest node executed the block and chose yes, the view was nullified, and nobody submitted that proposal again.
No chain can record a ballot on a proposal that it never opened. The first guess, that the node's merged set had been dropped, was wrong: all of its other leaves were in a block within 200 ms.

`LOST_BALLOT` now requires that the chain has opened the proposal when the time is up. `PROPOSAL_DELAY` still covers a client's proposal that no block opens.

**Tests.** `RandomScenarioTest` runs both seeds, and each failed without its change.

## Under rules version 4

The seeds draw other runs now, so scripts replace them. `LeaderChangeTest.aLeaderGetsTheCertificateThatStartsItsWindowFromWaitingNodes` failed without its fix.
`CastingTest.aChoiceOnAnAbandonedBlockIsRecordedOnceItsProposalOpens` failed with a collector that asks about each proposal only once.
