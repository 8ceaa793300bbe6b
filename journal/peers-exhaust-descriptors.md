# Faulty peers could use up a node's file descriptors

**Found by** a model-run test of [a suspicion](descriptor-exhaustion.md), on real processes.

**Symptom.** One of four heavy nodes ran with 1,368 open files, the least that it accepted for 300 nodes. The other 296 keys, with 7% of the weight,
reconnected continually and left its dials unanswered, while strangers filled both listeners. The node got `EMFILE` and exited.

**Cause.** `FileDescriptors` reserved two connections per node, as honest ones need. The transport lets a node's key hold six.

**Fix.** The reserve and the minimum limit count six.

**Test.** `FileDescriptorsTest`, seen failing without the fix. It checks only the arithmetic.

**Rerun**, once. With the new minimum of 2,568, the node held at most 1,494 descriptors and kept running.

**Cost.** A ledger of 600 nodes needs a limit of 4,368, not 1,968. The systemd unit sets 65,536.

**Not run.** By the code, the minimum omits retired and guest keys, with four connections each, and nodes that are added after the start.
