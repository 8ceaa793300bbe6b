# A node without peers stayed ready

Found by an independent model-run test of the clients. A node that was cut off answered 200 on `/v1/ready` and "ready" in each pong, so the
client left 1,000 rows there, and under 50 were open after 40 s.

**Cause.** Readiness was the phase and a list of local faults. The phase stays `ready` when peers vanish.

**Fix.** `NodeMonitor.checkQuorum` runs a read barrier, for `/v1/ready` on each request, and for pongs after 2 s without a commit. A node that a
quorum answers and that commits meanwhile passes even if the barrier times out, so that load alone takes no node out of service. The node
still accepts submissions, which it forwards when its peers return. The Kubernetes services already publish pods that are not ready.

**Test.** Seen failing without the fix: `ReadinessTest.nodeWithoutAQuorumIsUnreadyUntilThePeersReturn`.
`rollingRestartLeavesTheOtherNodesReady` passes before and after.

**Cost.** One barrier per readiness request, and one in 2 s on an idle node with a stream. A pong shows a partition after about 5 s. No node is ready
while the ledger lacks a quorum. Not measured.
