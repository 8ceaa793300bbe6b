# A client's backlog delays another client of the same member

**Found by** a run during the [third design of retries](client-failover.md#third-design). It is reproduced, and open.

| Backlog | The other client |
| --- | --- |
| `propose --file` with 100,000 rows, for 35 s on four one-core nodes | Twelve `propose` commands of the same member took 1.0 to 1.9 s, and those of another member 0.9 to 1.6 s. One took 1.0 s on the idle cluster. |
| `bench --rate 15000 --duration 10s`, on five nodes with four cores | `bench --rate 20` of the same members got all 1,541 receipts, with a p99 of 14.8 s. One that was offered about 13 s after the heavy load's end took 15.9 s. Latency returned to 60 ms when the backlog was gone. |

Each is one run. No call of the other client timed out, and the long gap between receipts did not recur: the longest was 0.7 s.

**Cause**, from the code. A node admits proposals by member. A client with only a backlog retries at twice the rate of its receipts however slow they are, which keeps that member's
queue full. A client with a steady load is then refused too, and retries only a tenth of its load.

**No fix was built.** Applying the latency signal to every backlog would leave a large file on a busy cluster with eight retries a second.
Admission by connection would be fair, but needs a client's identity in the replica's queue.

**Test.** `ResendBudgetTest.knownIssueAClientWithOnlyABacklogDoesNotYieldWhenReceiptsAreSlow` shows the retry rate, not the delay.
