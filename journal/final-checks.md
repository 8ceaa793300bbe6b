# The last checks of 0.3.0

Each ran once at `9dc9987e`, on one loaded machine.

| Check | Result |
| --- | --- |
| 20 fault scenarios | All pass. At `91516835` and a load average of about 185, a decision in `byzantine_relays` took 11.1 s, above its limit of 10 s. |
| Simulation seeds 500,000 to 519,999 | Two fail, each with faulty nodes. In 504502 no block of an honest leader's window is notarized. In 515760 the chain lacks an honest yes after 7.5 s. Both were [traced later](two-failing-seeds.md). |
| An independent model-written history checker, on 48 nodes with 22 kinds of fault | Of 13,040 requests, four stream submissions got no answer in 25 s from a node that was under faults and not ready. Its other checks hold. 133 of 6,765 webhook answers were not recorded, at nodes with a fault near that time; they were not traced. |
| 80 reproductions of the bugs of `2ccc73b2` | 74 pass, and the [restored node](restored-node-accused.md) is accused. Five no longer reach their case: [added nodes](decision-backlog.md), [dialing](dial-never-retried.md), [pruning](retention-drops-recent-entries.md), [scrubbing](scrubber-never-wraps.md), and in most runs [a withdrawal after a rotation](withdrawal-after-rotation-lost.md). |
| `bin/upgrade-test` from `2ccc73b2` | Two rounds pass. |
