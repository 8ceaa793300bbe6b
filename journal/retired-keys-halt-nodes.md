# Retired keys could halt every node

**Found by** a model's reading of [fork detection](fork-detection.md). Two of four real nodes rotated their keys. A third node then sent one
finalization of epoch 0, signed with its key and the two retired ones. All three running nodes exited, and `fork.json` would have prevented their start.

**Cause.** A node halted on a conflicting finalization of any epoch, whatever its keys were worth now.

**Fix.** It halts only if the current nodes whose BLS keys did not sign are no commit quorum. Such signers could stop the ledger by silence
anyway. Otherwise it logs both finalizations, writes `retired-fork.json` and continues. In the same run no node exited, and the receiver
restarted and passed a proposal.

**Test.** `DeepForkTest.anOldFinalizationHaltsOnlyIfItsCurrentKeysCanBlockCommits`, whose two cases without a halt failed before. Both sides
still halt in all 11 real forks of that class.

**Cost.** After a real fork, a branch that has since retired or outweighed most of the other branch's signers reports the fork and does not
halt. Its nodes hold the same chain and receive the same certificate as in the attack, so no rule can halt in only one of the two cases.

## A node that is still in the old epoch

Such a node, as during a catch-up from the genesis, takes those keys for current ones. It can be halted or misled like a verifier that starts from the genesis
(`DeepForkTest.knownIssueRetiredKeysHaltANodeWhileItIsInTheirEpoch`). Only an input from its operator can prevent that, so `node.json` has `trusted_head_file`.

| Option | Result |
| --- | --- |
| Suppress the halt before the trusted epoch | Rejected on paper: the node would still commit forged blocks, and serve them. |
| Trust an epoch number and a snapshot hash | Rejected on paper: a forged chain of epochs can [leave the true one and return](trusted-head-retired-keys.md), and the node would store its snapshots. |
| **Start the replica only after a checkpoint of the trusted epoch or a later one, with the file's own transitions** | The replica never runs in an old epoch, and the backfill already links its blocks down from the checkpoint. |

**Tests.** `LedgerSyncTest.aNodeBeforeItsTrustedEpochWaitsForATrueCheckpoint` installed a forged checkpoint when the fetch ignored the head. `refusesATrustedHeadOfAnotherBranch` covers a wrong file. It was not run on real processes.

**Cost.** Such a node waits without limit until a peer of that epoch answers, and fetches a checkpoint even for a small lag. Without the setting the limit remains.
