# A key change after a lost disk voided a manual vote

**Found by** [a model-run check of histories](history-check-rules-4.md): 122 votes in one run, 51 of them on open proposals.

**Cause.** A change of a signing key voids the voter's unexpired ballots, because the old key may be stolen. The node signs them again from its journal and its stored votes,
which a lost disk has removed. The ballots of rules and of the board return by themselves; an operator's did not.

No node can repair that unaided. In one run the operator votes yes, and in another a thief signs the same record; the disk is then lost and the key rotated.
The node sees the same chain and the same empty disk, and must cast the yes only in the first. Only the operator knows which run it is.

| Option | Verdict |
| --- | --- |
| Sign the voided ballots again from the page, or import the recorded ones after a wipe | Wrong. A thief's ballot would return under the new key, and a stolen machine is a usual cause of both a wipe and a rotation. |
| The rotation's value says that the old key is not stolen, and the ledger keeps its ballots | Not built. It was first taken for the only fix. A receipt would have to accept records under retired keys, so both verifiers change, and it helps no ledger of version 4. |
| Offer the voided choices to the operator afterwards | Not built. The votes do not count until someone looks, and a deadline can pass first. |
| The operator makes the statement to the node, as an option | The procedure of 0.4.0 would still lose the votes |
| **The statement is required when the new keys are made** | Chosen. It changes no format. |

**Fix.** `membership rotate-keys` requires `--old-keys trusted` or `stolen`. With `trusted`, the scan after a start takes each choice from the journal, else from the page's row of voided ballots, and only then from the policy.
A changed policy therefore causes no conflict entry either.

The statement is a field of `tls.key`. A further file would be missed by `mv next/*.key` and by mounts of single files, and `signing.key` is not at the node if the signer is separate.
The field names the new signing key, so it ends with the next change of that key. A page merges the voided ballots of all earlier keys, so the statement covers every key of the last 31 days, and the command says so.

**Cost.** A script that rotates keys must pass the option. As with an intact disk, the ballots are void from the boundary until the node runs with its new keys.
With `stolen`, a vote that the disk lacks returns to `ballots list`, as before.

**Tests.** `CastingRestartTest.aLostDiskAndAKeyChangeLoseNoBallotUnderTrustedKeys` has open and decided proposals, and failed without the fix.
`OperatorWorkflowTest.aRotationOfTrustedKeysRestoresTheBallotsOfALostDisk` runs the command and real nodes. On five node processes, a manual no had the weights 100, 0 and 100 before the wipe, after the boundary and after the restart; with `stolen` the last was 0.

## What remains

Nothing checks the statement. An operator who declares a key stolen, and the next one trusted within 31 days, gets the thief's voided ballots cast again, unless the node has voted on those proposals since. Only the command's help and the manual say so.
`CastingRestartTest.knownIssueATrustedRotationRestoresTheBallotsOfAnEarlierStolenKey` pins it. A fix, not yet tried: `rotate-keys` carries the time of the last `stolen` statement from one `tls.key` to the next, and refuses `trusted` for 31 days.
