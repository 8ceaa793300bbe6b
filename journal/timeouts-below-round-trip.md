# Connections and peer requests timed out within a supported round trip

**Found by** a model-run review of [catch-up over slow links](catch-up-over-slow-links.md). A node behind a round trip of 9.6 s kept losing its connections.

**Cause.** Blocks commit up to a round trip of 10 s, but these limits were shorter.

| Limit | Before | Fix |
| --- | --- | --- |
| Answer to a ping | 5 s | 11 s. Pings start earlier, so silence still closes a connection after 30 s. |
| The same, after simultaneous dials | 5 s | Plus the time of the newer handshake, up to 11 s |
| Dial | 2.5 s | 11 s. The backoff runs meanwhile, so it does not add to the recovery from a cut. |
| Unacknowledged data | 6 s | 11 s |
| Storage request; checkpoint or backfill request | 3 s; 4 s | Plus the peer's last response time, up to 11 s. A late response counts. |
| A joining node's wait for a first answer | 15 s | About a minute, while a connection is open |

A fixed longer timeout for requests was rejected, because each dead peer would cost all of it. A pruned node now reads its peers' receipts in the order of arrival, so a slow one delays no other.

**Tests**, which failed with the old limits: `keepsAnIdleConnectionOverARoundTripOfTenSeconds` and `socketTimeoutsExceedARoundTripOfTenSeconds` in `ReconnectionTest`,
`PendingRequestsTest`, and `LedgerSyncTest.waitsBeyondTheProbeTimeoutForAPeerWhoseHandshakeIsUnfinished`.

**Real processes**, four nodes and one run each:

| Fault | Result |
| --- | --- |
| A wiped node behind proxies with a round trip of 9.6 s | It lost no connection, installed a checkpoint of 29 MB within 165 s, and began to backfill blocks |
| A firewall drops all peer packets for 4 to 25 s, seven times | A receipt 0.7 to 3.2 s after each cut |
| Half-open flows at a proxy, four times | A receipt after 0.5 to 5.0 s |

A proxy acknowledges TCP segments itself, so no run delayed a dial or an acknowledgment. Storage requests were not run over a slow link.

**Cost.** The kernel notices a cut 5 s later. An idle pair of nodes can exchange a ping every 19 s. A faulty peer that answers ever more slowly can stretch a request to 15 s.
The first request to each slow peer still times out. A restarted node with its journal waits only 2 s for an answer, so behind a slow link it replays blocks.
