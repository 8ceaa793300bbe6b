# Quotas ignored a member's succession and a change of the rate

A model-run test of the core found both on real nodes. No node can repair either alone, since a block that admits such a proposal is invalid for the others. [Rules version 5](rules-version-5.md) fixes them.

## A new member with a reused ID inherited its predecessor's use

A member opened 200,000 proposals with deadlines of 29 days, and was removed. A new member with the same ID and another key got 429 for its first proposal, and could not withdraw the old ones.
It was also charged the predecessor's 116 MB. `OpenUsage` and `ByteBudgets` counted by ID alone.

| Option | Verdict |
| --- | --- |
| Policies or `propose` refuse a reused ID while it has any use | No new rules, but it only forbids the readmission, for up to 30 days |
| `add_member` is superseded meanwhile | The same, and a stolen key could block the readmission |
| Count all open pages again at the boundary | It reads the terms of up to millions of proposals in one block |
| Reset the use at `remove_member` | It misses a predecessor that was removed under version 4 |
| **Reset it at the boundary that admits the member** | Chosen |

That boundary drops the ID's bucket, moves its counts to a reserved ID, and stores the next proposal number. A page below that number counts for the reserved ID, also when a start counts the pages again.
The difference of the snapshots cannot tell an admission from a key rotation if one epoch removes and adds the ID, so the boundary reads the rows of admissions.

A successor that was admitted under version 4 keeps what it inherited, until those proposals end.

## A new refill rate applied to the past

A member had earned 613,521 bytes back. After a `charter_change` lowered `refill_bytes_per_day`, it had 9,031. A bucket stores its last charge, and applied the present rate to all the time since, so a higher rate also gave bytes away.
A boundary that changes the quotas now refills every bucket under the old rate. The boundary into version 5 itself is a block of version 4, so change the quotas after it.

## Tests

`ByteBudgetTest` runs `aMemberWithAReusedIdStartsWithAFullBudget` and both tests of the rate under versions 3, 4 and 5, and expects the old results before 5. `MemberSuccessionTest` follows the open proposals of three holders of one ID through restarts.
