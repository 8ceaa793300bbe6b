# Quotas ignore a member's succession and a change of the rate

A model-run test of the core found both on real nodes. Both are open, because each fix changes which blocks are valid.

## A new member with a reused ID inherits its predecessor's use

A member opened 200,000 proposals with deadlines of 29 days, and was removed. A new member with the same ID and another key got 429 for its first proposal, and could not withdraw the old ones.
It was also charged the predecessor's 116 MB. `OpenUsage` and `ByteBudgets` count by ID alone. Until it is fixed, give a new member a new ID.

| Option for the next rules version | Remark |
| --- | --- |
| Count by ID and admission epoch | A page's terms hold only the ID, but its opening epoch tells a predecessor's proposals apart. They stay in the totals per type and in all. |
| `add_member` is superseded while its ID has open proposals, and drops the ID's bucket | Smaller, but a stolen key then blocks the readmission for up to 30 days |
| **At `remove_member`, drop the bucket and move the member's counts to a reserved ID** | Preferred. A decision then releases the reserved ID's count if its page opened before the current admission. |

## A new refill rate applies to the past

A member had earned 613,521 bytes back. After a `charter_change` lowered `refill_bytes_per_day`, it had 9,031. A bucket stores its last charge, and applies the present rate to all the time since.
The fix is to refill every bucket under the old rate in the boundary block that changes the quotas. That changes the state root.

No node can repair either alone: a block that admits such a proposal is invalid for the others.

## Tests

`ByteBudgetTest.knownIssueAMemberWithAReusedIdInheritsItsPredecessorsUse` and `knownIssueALowerRefillRateTakesBackRefilledBytes`.
