# A compromised node makes its signer sign a changed choice (open)

**Found by** an independent model-run test of histories. With only a node's TLS key, it had a separate signer sign a yes and then a no, and
the ledger recorded an offense. It asked for a late record under a false opening hash, or released the open batch and asked in the next epoch.

**Cause.** The signer holds no chain. It takes the node's word for the batch of a proposal ID, for the block time, and for which sheets it
may drop. Its floor makes that safe for votes, and for ballots of one epoch. Rules version 3 added offenses that no floor covers.

**Why it is open.** These designs were worked through, and none was built:

| Option | Why it fails |
| --- | --- |
| Key late choices by proposal ID too | A sheet names no IDs, so the counted yes is not found. |
| Require the opening header and a batch path | The node can invent a header. An honest node may choose otherwise on a block that never became final. |
| Ignore releases until the deadline | Two signatures are evidence at any time, so the node asks after the deadline. |
| Keep every choice by ID for ever | About 200 million rows a year, and it refuses the honest second choice after an abandoned block. |

A fix needs a signer that verifies epochs and heads, signs a late record only with its decision's proof, and refuses every batch whose sheet
it may have dropped. That changes the signer's protocol and journal.

**Effect.** The node that is accused is the compromised one. It could already choose its votes, and a second choice never counts twice.

**Tests.** The two `knownIssue` tests of `ClosedChoicesTest`.
