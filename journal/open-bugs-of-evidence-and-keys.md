# Open bugs of evidence and keys

Models found these by reading. Each has a test that passes while it exists. None of the designs was built, and their verdicts are on paper.

| Bug | Why it stays | Design | Test, after `knownIssue` |
| --- | --- | --- | --- |
| A signer that has lost a choice signs against a counted ballot for a compromised node | No hash proves a tally cell. Refusing all earlier numbers after a visible loss would cost an honest member its votes for up to 30 days, and miss a restored disk. | Commit to each page's tally in the provable map, and require a blank cell's proof below the fence. It needs a rules version. | `LostChoiceTest` |
| A compromised node raises its signer's floor beyond all real epochs | A bound by the verified epoch would refuse an honest node whose signer lags. Lowering the floor for new keys is safe only if the journal names the key of its votes. | Store that key's hash with the floor. At a start with other keys, cap the floor at the verified epoch, and drop the votes above it. | `SignerTest` `AFloorInADistantEpoch...` |
| A nullify vote expires behind those of over 120 signers | A holder forwards 4 a second. A longer retention does not help, since the rival's row has dropped the finalize vote by then. A higher rate costs a pairing per vote in an overload. | Forward the sum of a statement's votes, which receivers hold as [an unverified certificate](certificate-hides-double-vote.md). It needs a new message, since a 0.4.0 node ignores the sender of such a vote, and a run at 600 nodes. | `UnprovedOffenseTest` `ANullifyVoteExpires...` |
| A node that dies loses up to 290 ms of the votes that it holds | One sync per step made 72 to 83 syncs a second [in place of 4 to 7](signature-log.md) | Write without a sync in each step, which covers a kill but no power loss | `UnprovedOffenseTest` `ABusyHolderThatDies...` |
| An offender's records on removed pages delay its own entry | They share a tenth of a worker | Read each page once for all of a voter's due records | `UnprovedOffenseTest` `AnOffendersRecordsOnRemovedPages...` |
| A fork names nobody if one block of its view has no finalization | The two notarizations are on different branches, whose nodes halt | Write the own notarization to `fork.json`, and let `evidence blame` take both branches' files | `DeepForkTest` `AForkNamesNobody...` |

A quorum of retired keys can still mislead a node that is in their epoch and has no `trusted_head_file`. Such a node holds only that epoch's snapshot, so the forged chain and a real one
look alike to it, as to [a verifier](limit-retired-keys.md). Requiring the file after a wipe would stop a node from rejoining unaided. `DeepForkTest.knownIssueRetiredKeysHaltANodeWhileItIsInTheirEpoch` shows it.
