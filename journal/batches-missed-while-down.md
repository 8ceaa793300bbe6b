# Restarted nodes lack ballots on batches that they missed

**Suspected by** an independent model-run test of restarts, in which two nodes lacked 36 to 74% of their ballots.

**Refuted.** In one run with six processes, four restarts of 12 to 15 s and 476 proposals, the two nodes lacked 88 and 72 ballots. Each of those proposals opened after the node's
stop and about 10 s or more before its rejoin, so its batch had closed. The webhook was asked about none of them. Every other proposal had exactly one choice of each node.

No choice was made or acknowledged, so none was lost. [The promise](../docs/auditors/promises.md) covers a node that votes throughout, and the operator can still cast a late vote.
Asking about every missed decision would spend the member's byte budget on ballots that change no outcome. The manual now says which proposals a returning node asks about.
