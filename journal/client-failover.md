# When the client sends a proposal again

## Problem

A paused node keeps its connections open and says nothing. The client must leave it within a few hundred milliseconds. An
overloaded node looks much the same, and sending its proposals elsewhere then adds load when there is least room for it.

## First design

- A ping after 100 ms without a byte, and a timeout of 200 ms to 2 s that follows the pings' round trips.
- A proposal is sent only to a node that answers, so paused nodes further down the list get no load.
- On silence or lag, *all* of the node's proposals moved at once.
- Overdue receipts were hedged after 1.5 s, for 10% of proposals plus 4 per second and client.
- Each refused proposal backed off by itself, from 250 ms to 4 s.

A fixed timeout per proposal was not an option: a proposal may stay open for 30 days.

It worked for pauses. With 24 cold one-core nodes at 3,000 proposals/s, above their capacity of about 2,500, latency rose to 5 to
10 s, with tens of thousands of refusals. The design had three ways to feed an overload:

1. The number of proposals that a false alarm moves grows with the latency.
2. 4 hedges per second is small for one client, but 140 clients make it 560 per second.
3. Retries per second grow with the backlog, whether or not anything commits.

## Second design

`ResendBudget` gives each cause its own tokens, so that hedges for long-open proposals cannot use up a failover.

| Cause | Budget |
| --- | --- |
| Silence or lag | About 2 s of recent proposals once, then 10% until 10 s pass without a failover. Free after 2 s without progress. |
| Overdue receipt | 5% of proposals plus 0.5 per second; overdue means three times the smoothed latency |
| Refusal | Two per receipt plus 4 per second |

In the same change, frames are at least 4 ms apart, and the node refuses a flow whose queue is 1 s old and applies the replica's
overload refusal for 250 ms (before: 100 ms) ahead of the signature check. The parts were not measured separately.

Six cold nodes on four cores, `bench --rate 3000 --duration 10s --timeout 40s`, seeds 1 to 3, alternating, on a 32-core machine
with a load average near 70. Every receipt verified in every run.

| Per offered proposal | First design | Second design |
| --- | --- | --- |
| Refusals | 5.8, 5.1, 5.3 | 1.1, 1.2, 1.2 |
| Accepted submissions | 1.12, 1.12, 1.12 | 1.08, 1.05, 1.06 |
| CPU of the API threads, us | 818, 661, 735 | 430, 439, 453 |
| p50, s | 20.8, 15.3, 17.7 | 16.1, 15.6, 20.7 |
| p99, s | 34.9, 28.5, 32.4 | 20.8, 24.1, 29.7 |
| Longest time without a receipt, s | 6.3, 6.5, 3.3 | 8.3, 6.8, 10.9 |

The median did not improve, and the longest gap was worse in all three runs; its cause was not isolated. Above capacity the
backlog grows whatever the client does, because it retries until its timeout instead of failing early.

With one of six nodes paused for 4 s at 600 proposals/s (second design, load average near 120), no proposal failed:

| Paused weight | p99 | Maximum | Accepted submissions per proposal |
| --- | --- | --- | --- |
| None | 629 ms | 698 ms | 1.000 |
| 10% | 822 ms | 1,035 ms | 1.005 |
| 20% | 624 ms | 904 ms | 1.007 |
| 25% | 1,403 ms | 2,389 ms | 1.070 |

The budget has a price: a node that pauses while it holds more than 2 s of proposals delays the excess by 2 s.

## Third design

In overload, clients added 33 to 61% in retries. Two retries per receipt means that a cluster at its capacity is offered three times that
capacity until the refused backlog is gone, so new proposals stay slow long after the overload.

| Option for retries | Verdict |
| --- | --- |
| A tenth of the new proposals | Right beside a steady load. A file of 100,000 rows has no new proposals, and would take hours |
| One retry per receipt, less one per new proposal | Every retry earns its own receipt, so the rate grows until the cluster is saturated again |
| **The larger of a tenth of the accepted proposals, and twice the receipts less three times the accepted** | Chosen. Over a second. The second term counts only when most receipts are not those of a steady load |

That rule alone failed a fault test. After an outage of 30 s under 100 proposals/s, 4,000 refused proposals drained at 13/s from an idle
cluster. Refunding every accepted retry would saturate the cluster again, since a node accepts until its queue is 1.5 s long. So latency is the
signal: a retry whose receipt comes within 1.5 times the client's least latency plus 100 ms pays for two more. The rate doubles per round trip
while the cluster has spare capacity, and stops growing when half of the receipts are slower.

Two more fault tests then failed. A first `unavailable` was charged only to the failover budget, 1 a second without new proposals, so the backlog
of a restart of all nodes took minutes. It now falls back to the retry budget. And the latency signal applies only to proposals that were refused as
`overloaded` while receipts were arriving: the backlog of an outage is no sign of a lack of capacity.

On 126 nodes, three times the peak under `delayed` was not over 13 s after it had ended. The busiest members' new proposals were refused, and
their queues drained faster than their steady load, so "twice the receipts less three times the accepted" stayed positive and fed itself. The term is
now twice the receipts less 20 times the *offered* proposals, so it applies only to a client that has nearly stopped offering.

Giving up halfway to the deadline first reported `overloaded` even when a node had accepted a copy and crashed. In a fault test the ledger decided
6 of 83 such proposals. The client now gives up only if every copy was refused, and a timeout reports an unknown result otherwise.

After a power loss of 126 nodes under load, clients sent their whole backlog to cold nodes that were still recovering, and each proposal cost a
signature check before its refusal. A proposal for a node that is not ready now needs a retry token, and such a node refuses before the check.

The limit of this: a client that has only a backlog still uses all spare capacity. In a run of five nodes, such a client kept another
client of the same members slow for 13 s after its own load had ended, until its calls timed out.

Other changes, which were not measured one by one:

- A proposal that was refused until halfway to its deadline fails. In a cold overload with a p99 of 60 s, the whole
  lifetime, 421 proposals missed their expected outcome.
- The first three retries go before later ones, so proposals that a quota keeps refusing cannot take the budget. Among them short
  lifetimes go first, and then the newest: in a mild overload at 600 nodes, proposals with a deadline of 10 s failed behind those with 60 s.
- The minimum of eight retries a second now yields to a steady load. A hundred clients with a backlog added a quarter of the peak rate
  through it, for half a minute after an overload. That figure is arithmetic.
- A node counts as behind after 450 ms, not 0.5 to 1 s, and as healthy again only under 150 ms. A node that was silent counts as behind until
  its pong, since a resumed node first sends old receipts. If all nodes are behind, the least behind is used.
- A busy client keeps a stream to its second node open, which is now its [standby](standby-node.md).
- HTTP submissions were hedged after 400 ms without a budget: four cold nodes accepted 2,880 concurrent ones 7,092 times. They now wait
  for up to 2 s while their node answers other requests. A longer wait would let a faulty node censor a chosen one.
- Hedges are 2% of the proposals, not 5%. Under slow votes they are always used up, and never help.
- Scanning all pending proposals every 25 ms took a tenth of a load generator's CPU under slow votes and pauses. The interval now grows with
  their number, up to 200 ms, unless a node's health changes.
