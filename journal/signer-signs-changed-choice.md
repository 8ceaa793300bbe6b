# A compromised node makes its signer sign a changed choice

**Found by** an independent model-run test of histories. With only a node's TLS key, it had a separate signer sign a yes and then a no, and
the ledger recorded an offense. It asked for a late record under a false opening hash, or released the open batch and asked in the next epoch.

**Cause.** The signer holds no chain. It takes the node's word for the batch of a proposal ID, for the block time, and for which sheets it
may drop. Its floor makes that safe for votes, and for ballots of one epoch. Rules version 3 added offenses that no floor covers.

**Why it stayed open under rules version 3.** Two rules were built within the present protocol and journal. Together they refuse both requests of the tests below, but neither was kept:

| Rule | Result |
| --- | --- |
| Key late choices by proposal ID too | The signer still signed a yes in a sheet, a late no under a false opening hash, and after a release a late yes. A sheet names no IDs. |
| Refuse a batch of an earlier epoch whose sheet may have been dropped | An honest node that lost its journal cannot vote on open proposals. `SingleChoiceTest.aNodeThatLostItsJournalChoosesAgainOnlyOnOpenProposals` got no outcome. |

No rule on the present messages can work. A sheet comes with only the Merkle root of its batch, and a late choice with no path. So the signer cannot tell
a late no on a proposal of that batch from an honest one on any other proposal. These designs were worked through, and not built:

| Option | Why it fails |
| --- | --- |
| Require the opening header and a batch path | The node can invent a header. An honest node may choose otherwise on a block that never became final. |
| Ignore releases until the deadline | Two signatures are evidence at any time, so the node asks after the deadline. |
| Keep every choice by ID for ever | About 200 million rows a year, and it refuses the honest second choice after an abandoned block. |

A fix changes the signer's protocol and journal:

1. The signer gets the genesis and each epoch's proof, and journals the latest snapshot.
2. `SignLateBallots` and `StoreChoices` prove each proposal's final opening header and position.
3. The journal records up to where sheets and late choices may have been dropped, and the signer refuses the unknown batches before that.
4. Only the proof of this node's committed rejoin lifts that refusal, since the ledger then excuses a changed choice.

**Effect.** The node that is accused is the compromised one. It could already choose its votes, and a second choice never counts twice.

## Under rules version 4

The signer verifies transitions, finalizations and anchors from the genesis, and keeps each choice by proposal number. No request releases a choice,
and a record names no opening: its anchor must be on the verified chain. [The ballot signer](ballot-signer.md) has the design.

**Tests**, over the channel of a separate signer: `RemoteBallotsTest.aFalseOpeningGetsNoSecondChoiceSigned` and `noFloorEpochOrFenceReleasesAChoice`.
The first failed when the signer skipped the check of a finalization, and the second when it ignored its choices in the next epoch.
`RemoteSignerTest.aSignerTakesOnlyTheGenesisOfItsLedgerId` covers a forged genesis.

**What remains.** A signer that has also lost its disk can sign against a counted ballot for a compromised node.
