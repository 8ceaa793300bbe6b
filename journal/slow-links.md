# Message delays of seconds stopped commits

Found by an independent model-run test. With one-way delays of 3 to 4 s nothing committed for 60 to 120 s. The simulator then showed no commit in 500 s
at 4.9 s, although commits are meant to be certain up to 5 s.

**Causes.** A node gave a leader one timeout to answer an escalated input. That takes two message delays, and the timeout's cap covers one. Also, the
timeout grew only by failed windows, about eight of them, and each took a round trip to end. The clock probe discarded answers after 1 s, so it never saw such a delay.

**Fix.** The wait for that answer has no cap of its own; the window's limit bounds it. A node in an overdue view probes every second and uses late answers for
their round trip. It then allows a window twice the round trip that a third of the weight reaches. The length of a failed window was rejected as
the measure, by reasoning: a faulty leader of an idle cluster chooses whose clocks run.

**Test.** `SlowNetworkTest.aSuddenDelayOfSecondsCostsOnlyAFewWindows`. Without the fix four cases lost 6 to 9 windows of running leaders, and the fifth decided nothing.

**Real processes.** Four nodes behind delaying proxies, one run each on a loaded machine. The time to the first decision:

| One-way delay | Before | After |
| --- | --- | --- |
| 4 s | None in 150 s | 40 s |
| 4.9 s | None in 150 s | 44 s |
| 4 s, one node killed | Not run | 66 s |

**Cost.** While a view lasts over 1.5 s, each node sends one small query a second to each heavy node. A pause of over two-thirds of the weight can raise the
timeout of the others until the next prompt window.
