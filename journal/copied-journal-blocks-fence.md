# A node on a copy of a peer's directory never voted

**Found by** a model's reading of the signer, and reproduced on four processes. The node stayed unready, logged a refused fence each second, and advised starting nodes that were all running.

**Cause.** The journal names its voter. With the keys of another voter the signer signs nothing, but the node took that for a recovery.

| Option | Verdict |
| --- | --- |
| Adopt the keys' voter | Not built. A start with the wrong key file would then erase the choices that bind the right one. |
| **Refuse the start, and name both remedies** | Chosen. Only the operator knows whether the keys or the directory is wrong. |

The refusal precedes the first rewrite of the journal. A copy from before the node's admission shows the mismatch only once the signer has verified that epoch, and so at the next start.

**Test.** `JournaledSignersTest.refusesTheJournalOfAnotherVoterAndLeavesItUnchanged`.
