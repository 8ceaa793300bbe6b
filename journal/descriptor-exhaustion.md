# Strangers do not exhaust a node's file descriptors (refuted)

**Suspected** after a node whose limit of open files was lowered to 3 [stopped at a write of its claims](dial-never-retried.md). A failed write stops a node, as intended.
The question was whether clients or peers can cause one.

**Run.** For 25 s, 250 loopback addresses held up to 10,000 connections to the API and the peer port of one node of four. Two thirds of those to the API asked for
entries, and a member submitted proposals. The idle node had 34 descriptors, before and afterwards.

| Limit of open files | Connections made | Most descriptors, sampled every 20 ms | Result |
| --- | --- | --- | --- |
| 1,024 | 182,000 | 427 | No `EMFILE`; ready afterwards |
| 16,384 | 110,000 | 4,781 | The same |

**Bounds.** `FileDescriptors` gives each listener a share of the limit. [Peers with known keys](peers-exhaust-descriptors.md) could exceed their reserve.
