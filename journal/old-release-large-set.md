# Upgraded leaders refused the ballots of a node that was not upgraded

**Found by** an independent model-run test of upgrades. One node of the previous release signed 30 proposals of 2,048 changes in one set, and all 30 expired.

**Cause.** The fix of the decision backlog made leaders refuse a set beyond a block's work, also under rules version 2. Only the new signer splits its sets.

**Fix.** Under version 2 a leader takes one such set per block, of up to eight times the bound. A still larger one stays refused, since such blocks halted the ledger.

**Test.** `Version3RulesTest.aLeaderOfVersion2RecordsOneSetBeyondTheBound`.

**Cost.** Until a ledger adopts version 3, a signer that completes a backlog can make one block eight times as heavy, which for `add_node` changes can outlast a view.
