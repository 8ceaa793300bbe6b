# A key change after a lost disk voids a manual vote

**Found by** [a model-run check of histories](history-check-rules-4.md): 122 votes in one run, 51 of them on open proposals. It is open.

**Cause.** A change of a signing key voids the voter's unexpired ballots, because the old key may be stolen. The node signs them again from its journal and its stored votes,
which a lost disk has removed. The ballots of rules and of the board return by themselves; an operator's does not.

| Option | Verdict |
| --- | --- |
| Sign the voided ballots again from the page, which keeps them | Wrong. A thief's ballot would return under the new key, although the member never chose it. |
| Import the recorded ballots after a wipe, before any rotation | Wrong for the same reason: a stolen machine is the usual cause of both |
| Let the rotation say that the old key is not stolen, and keep its ballots | The only fix. It changes a governance value and a rule of execution, so it needs a rules version. |

None was built. Without that statement no node can fix it. In one run the operator votes yes, and in another a thief signs the same record; the disk is then lost and the key rotated.
The node sees the same chain and the same empty disk, and must cast the yes only in the first.

The member is told: the tally shows no ballot, and the proposal returns to `ballots list` and to the count that `status` reports. Repeating `ballots vote` records it again.

**Test.** `LateBallotsTest.knownIssueAKeyChangeAfterALostDiskVoidsAManualVote`.
