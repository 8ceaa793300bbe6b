# A proposal that makes a webhook fail

## Problem

A failed request was sent again whole, together with all proposals that had arrived since. One value on which a webhook
answered 500 therefore stopped all of the node's webhook ballots until its deadline, up to 30 days later. So did a 413: a
proposal of 85 KB with 2,048 changes became a request of 9 MB, because each change repeats the rationale, and the size limit
counted characters before escaping and only between proposals.

## Finding the proposal

A node cannot tell a bad proposal from an outage by one failure. A proxy turns both into 502.

| Option | Verdict |
| --- | --- |
| Retry each proposal alone | 1,000 requests after one timeout, just when the webhook is overloaded |
| Probe with an empty request | A webhook of release 0.1.0 never sees one, and its success says nothing about a database behind it |
| Bisect | 2 log n requests, but a member with a bad proposal in each block causes about 300 a second |
| **Bisect between members first, then quarantine the member** | Chosen. Its proposals then get requests of their own, and members take turns within 20 requests a second. |

A member is quarantined only if another request has succeeded since its group first failed, so an outage quarantines nobody.
An outage does leave many small groups, which would take minutes at 20 a second. If more than 16 requests failed in a row,
the first success returns their proposals to the backlog, which is sent in full requests.

First attempts and retries have separate delays. With one delay, a bad proposal on an idle node raised it to 16 s, which the
next good proposal then waited for. Such a node also reports its webhook as down, and `/v1/ready` could then take all nodes out of
their load balancers, so that no good proposal ever arrives. The report therefore ends after 90 s in which only single proposals
failed on accepted connections. A real outage without new proposals then shows only in the age of the awaiting ones. Sending an
answered proposal again as a probe would tell the two apart, but a restarted node has none.

## Large proposals

| Option | Verdict |
| --- | --- |
| Spread the changes over several requests | A webhook that sums the changes of one `part_of`, as the manual allows, would approve a part for the whole |
| Send the rationale once, always | Changes what existing webhooks see for ordinary proposals |
| **Repeat it up to 4 MiB, then send it once, then leave the ballot to the operator** | Chosen. Every request that a webhook with a 4 MiB limit accepted is unchanged. |
