# A client's backlog delays another client of the same member

**Found by** a run during the [third design of retries](client-failover.md#third-design).

| Backlog | The other client |
| --- | --- |
| `propose --file` with 100,000 rows, for 35 s on four one-core nodes | Twelve `propose` commands of the same member took 1.0 to 1.9 s, and those of another member 0.9 to 1.6 s. One took 1.0 s on the idle cluster. |
| `bench --rate 15000 --duration 10s`, on five nodes with four cores | `bench --rate 20` of the same members got all 1,541 receipts, with a p99 of 14.8 s. One that was offered about 13 s after the heavy load's end took 15.9 s. Latency returned to 60 ms when the backlog was gone. |

Each is one run. No call of the other client timed out, and the long gap between receipts did not recur: the longest was 0.7 s.

**Cause**, from the code. A node admitted proposals by member. A client with only a backlog retries at twice the rate of its receipts however slow they are, which keeps that member's
queue full. A client with a steady load is then refused too, and retries only a tenth of its load.

**Fix.** A node counts each member's recent submissions by connection. Connections with under half of the mean use separate queues, both before the signature
check and in the replica. A queue per connection was rejected, because a member could multiply its share. So was the latency signal for every backlog: it would leave a
large file on a busy cluster with eight retries a second.

**Tests.** `HttpApiTest.admitsAnotherConnectionOfAMemberThatFloods` and `SubmissionQueueTest.aClientWithALowRateIsNotRefusedForItsMembersBacklog`, which
failed with one queue per member.

**Rerun** of the second case, on a loaded machine without a core limit. The light client's p99 was 10.3 s before the fix and 2.5 s after it. That is one run each,
and the machine was faster in the second.

**Cost.** A member with both kinds of connection gets two turns at the signature check, and up to three quarters of a node's free queue space, not half.
Its share of a block is unchanged, so the light client still waits behind the member's proposals that the leader holds.
