# A key rotation lost accepted withdrawals and evidence

Found by an independent model-run test of answers. A withdrawal under a member's new key got 202, and the proposal stayed open.

**Cause.** The outbox kept the withdrawal under the old key, ignored the new one as a duplicate, and dropped the old one later. It also
dropped all withdrawals and evidence when its own node's keys were rotated.

**Fix.** An epoch's start drops the withdrawals that it makes invalid. The outbox is cleared only when the node's ID leaves the snapshot.
The mempool has no such fault, since each epoch has its own.

**Test.** Seen failing without the fix: both cases of `OutboxTest`. The simulator's checker accepted only the proposal's own key on a withdrawal, and now only the member's current key, as the ledger does.

**Cost.** One state lookup per held withdrawal and epoch.
