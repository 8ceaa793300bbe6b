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
