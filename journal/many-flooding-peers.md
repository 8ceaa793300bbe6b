# A hundred flooding peers starved the honest ones

**Found by** an independent model-run review of the transport, and then shown on real processes: 120 peers with 23% of the weight stopped all commits.

**Cause.** Each peer's budget of 1% of the replica thread was served at once, and nothing covered their sum. Beyond the budgets, peers took equal turns,
so an honest leader got one turn in 121, although the fault bound limits weight and not the number of nodes. Large frames took the same turns.

**Fix.** All peers together may use half of the thread without waiting. Waiting frames, and the decoding of large ones, are served by weighted fair queueing:
half by count and half by weight. A peer pays the whole cost of its frames. Serving by weight alone would let one heavy flooder starve a light leader.

**A failed attempt** used start-time fair queueing. An honest peer's second frame then still waited for a whole round of the flooders.

**Real processes.** Four honest nodes of weight 100. 120 peers of weight 1 sent each of them frames of 72 kB, up to 20 a second per connection, for 25 s or more.
One run each, on 32 cores with a load average of about 90.

| Build | Median time to a receipt before the flood | During it |
| --- | --- | --- |
| `12280c12` | 0.08 s | The first proposal had none after 30 s |
| The fix | 0.08 s | Median 2.15 s and at most 4.83 s, of 9 proposals |

**Tests.** Seen failing without the fix: `InboundLimitsTest.oneTimeBudgetCoversAllPeersTogether`, and `neitherManyNorHeavyFloodersStarveAnHonestPeer` with many flooders.

**Cost.** On a thread that frames keep over half busy, honest frames also pass through the queue. That was not measured at 600 nodes. A light peer that competes
with one heavy flooder gets a quarter of the queue's time, where it got half.

**What remains.** The flood still slowed commits and ended windows, which was not traced. A node must decrypt and decode a frame to learn that it is useless, and gives
flooders its idle time. It is then really busy, and can decline to lead.

**Not built: no reads beyond a peer's budget.** An honest leader or relay needs tens of times that budget, and a hundred flooders that each stay within it still fill the thread.
The transport would have to learn from the replica which peers have a role, or which frames were useless.
