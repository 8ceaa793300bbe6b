# A busy member's failover is refused for half a minute (open)

**Symptom.** On 22 one-core nodes at 3,000 delayed proposals/s, the three heaviest nodes pause for 30 s. They serve the three busiest members. Between 498 and 2,740 of 165,000 proposals then failed,
in all eight runs, three of them of `12e01976`. Three runs on 16 nodes had no failure.

**Trace**, of one run whose generator recorded each error's message and times. All 1,013 failures were `overloaded`, from `MemberQueue.isFull`, and of the busiest member, which offers 810/s.
856 were submitted 1.5 to 3.5 s after the pause began, and 157 about 9 s after it. All failed 28 to 32 s after their submission, where the client stops retrying.
In another run, one node refused 6,173 proposals, and each of the others 17 to 663.

**Probable cause**, by reading. The failover sends several seconds of the member's load to one node, whose queue holds one second of it. The client's retries may add only a tenth
to a steady load, newest first, so the oldest refused proposals reach half of their lifetime before their turn. Why a retry at another node is refused too was not traced.

**Untried.** Spread a failover over the client's nodes, or let the retry budget grow while new proposals get their receipts promptly.
