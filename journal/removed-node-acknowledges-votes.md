# A removed node acknowledged manual votes

**Found by** a model-run review of the code, and reproduced on five real nodes. After its removal, a node answered `late` for a decided proposal and `accepted` for an open one.
It can sign neither.

**Cause.** The checks used the snapshot of the deciding epoch, and the positions that had awaited a vote before the removal.

**Fix.** A new vote on a node outside the current snapshot is `not_awaiting`.

**Test.** Seen failing without the fix: `PolicyEngineTest.aRemovedNodeAcknowledgesNoVote`.
One rerun with real processes passed.

**Cost.** None.
