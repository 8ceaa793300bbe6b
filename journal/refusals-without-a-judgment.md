# Refusals that no second node had confirmed

**Found by** a model-run test of the clients.

**Two mirrors refused an open proposal.** With `--node NODE,MIRROR,MIRROR`, the node restarted while `propose` waited. Both mirrors answered `method_not_allowed`, which counted as a confirmed refusal,
so the command exited with 2, and the proposal passed. Codes that describe the server now mark its URL as unreachable. They are the result only if every URL gives one and no copy is out.
Turning them into `unavailable` at once would also be right, but would give up on a node that returns in time. Test: `StaleSourcesTest.mirrorsDoNotRefuseASubmissionThatANodeMayHold`.

**An idle client believed one node.** The second node had restarted long before, and the closure of its stream still counted as "unreachable" when the first sent a false refusal.
Only an attempt to connect that fails after the refusal counts now. Reconnecting while idle would keep streams open without need, and still leave a race.
The cost is up to one reconnect delay, 2 s, for a refusal while another node is down. Test: `UnconfirmedRefusalTest.asksASecondNodeWhoseStreamClosedWhileTheClientWasIdle`.
