# A busy member's failover was refused for half a minute

**Symptom.** On 22 one-core nodes at 3,000 delayed proposals/s, the three heaviest nodes pause for 30 s. They serve the three busiest members. Between 498 and 2,740 of 165,000 proposals then failed,
in all eight runs, three of them of `12e01976`. Three runs on 16 nodes had no failure.

**Trace**, of one run whose generator recorded each error's message and times. All 1,013 failures were `overloaded`, from `MemberQueue.isFull`, and of the busiest member, which offers 810/s.
856 were submitted 1.5 to 3.5 s after the pause began, and 157 about 9 s after it. All failed 28 to 32 s after their submission, where the client stops retrying.
In another run, one node refused 6,173 proposals, and each of the others 17 to 663.

**Causes**, by reading. The failover sends several seconds of the member's load to one node, whose queue holds one second of it. Two limits then kept the refused proposals out until the client gave up.

1. A retry paid for further ones only if its receipt was prompt. Under delayed votes nearly none is, so retries stayed at a tenth of the load after the overload had ended.
   A slow receipt now counts too, after a second without a refusal.
2. From 20 members on, a member's share of a block was 64, which leaves little above 810/s. It now falls from 128 to 64 between 20 and 40 members.

| Three runs each; the last two rows alternated | Failed proposals | p99 in the pause, ms | Restart, s |
| --- | --- | --- | --- |
| Neither change (`266400cf`) | 1,311, 883, 498 | 694 to 871 | 17.7 to 23.1 |
| The retries (`cda129be`) | 0, 693, 0 | 640 to 956 | 16.9 to 21.4 |
| **Both** (`ef6f2f97`) | 0, 0, 0 | 843 to 1,152 | 22.1 to 26.5 |

With both, the p99 under weight changes was 263 to 301 ms, and the longest wait beyond the pause 10.8 to 12.9 s. One failing run in three is weak evidence that the larger share is needed, and it was not run alone.
Its restarts were slower in each pair, which was not traced.

**Tests.** `ResendBudgetTest.aBacklogWithSlowReceiptsDrainsOnceTheRefusalsHaveEnded` sent 54 retries without the change, and expects over 1,000. The test of a backlog that stays within its budget now has continuing refusals.
The share has no test, since the simulator has eight members.

**Cost.** Between 20 and 40 members a flood gets up to twice as much of a block. After an overload, retries grow until a node refuses one again.
