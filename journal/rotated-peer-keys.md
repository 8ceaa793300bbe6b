# A node could not fetch the chain from peers with rotated keys

Found twice by independent model-run tests: one that followed public reports, with a wiped node, and one of the operator's tools, with a
power loss at the boundary of a rotation.

**Symptom.** The wiped node never rejoined. After the power loss, only the rotated node held the boundary's finalization, the others
refused its new key, and the ledger halted with 80% of the weight running.

**Cause.** The key that a node needs to fetch the chain is in that chain.

**Fix.** If a node's address shows another key, the transport opens a second connection as to a bootstrap peer. Requests for blocks and
checkpoints for that node go there. Only their responses are read, and certificates prove them.

**Rejected.** A plain bootstrap peer would also be served, which gives the ledger to whoever takes over an address. It would also get half
of all requests, whatever its weight. A condition such as "while no quorum is connected" fails if a faulty node stays connected and silent.

**Test.** `OperatorWorkflowTest.fetchesTheChainFromANodeWhoseNewKeyItDoesNotKnowYet` timed out without the second connection.
`PeerTransportTest.exchangesOnlyRequestsAndResponsesWithAnUnknownKey` checks what it carries. `refusesWrongKeyInBothDirections` counted
handshakes, which now happen; it checks that no node counts as connected and that no frame is delivered.

**Cost.** Between a rotation and the node's restart with its new keys, each peer asks it for blocks every few seconds.
