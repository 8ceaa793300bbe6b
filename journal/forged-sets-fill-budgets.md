# One peer filled the claim budgets of every signer

**Found by** a model-run reading of the code, and reproduced in the simulator. Among 40 nodes, one peer's forged sets made a node hold 3.0 MB in the open epoch,
and 1.2 MB in a closed one. That grows with the node count, in each of up to 13 epochs.

**Cause.** Budgets are per signer, but a set that fitted was held unverified. Only forwarding exposed a forgery, and sets from `Claims` are not forwarded.

**Fix.** Another node's set is verified before it is held, if it comes in `Claims` or for a closed epoch. Copies are not verified again.

**What remains**, by reading. A relay's sets of the open epoch stay unverified until their forwarding after 3 s, when one forgery discards them all.
Faulty signers can still fill their own budgets: 200 of them about 35 MB in each epoch. That was not run.

**Test.** `ExtremeFieldTest.onePeerCannotFillTheBudgetsOfOtherSigners`, whose two cases were seen failing without the fix.

**Cost.** One signature check per distinct forwarded set, at 12 leaders.
