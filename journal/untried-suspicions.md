# Suspicions that are not settled

Model-run tests and reviews of the fixes for 0.3.0 named these. A row that names no run comes from reading the code.

| Area | Suspicion |
| --- | --- |
| Withdrawals | Members share a node's 4,096 held withdrawals and its space at the leader, so one can make another get `overloaded`, or wait. |
| Manual votes | A request on 1,000 large proposals took 5.5 s in one run, so one that is sent 5 s before their deadline can miss it. |
| Blocks | A faulty or delayed ballot set can make one block expire 16 MiB of proposals, or 32 MiB with several signers. |
| Limits | The reserve of file descriptors omits retired keys, guest keys, and nodes that are added after the start. |
