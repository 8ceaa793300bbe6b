# Automatic votes gave one member 42% of the weight

**Found by** the journal, and shown by an independent model-run test of answers. The member then stopped the ledger alone.

**Cause.** The ledger limits nodes, not members. Only the ceremony and the dry run asked for consent, and a policy cannot read a member's share.

**Fix.** Under every rules version, an automatic yes becomes `manual` if the proposal takes a member to a third. Under version 3, a proposal that
gets there only together with other changes is `superseded`. A cap without exception would have removed the documented consent.

**Tests.** `PolicyEngineTest.onlyTheOperatorVotesYesOnAThirdOfTheWeightForOneMember`, and `Version3RulesTest`, in which version 2 passes both changes.

**Cost.** Such a change waits for the operators. Speed was not measured.
