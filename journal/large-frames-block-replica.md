# One peer's large frames took most of the replica thread

Found by an independent model-run test of ordering. A peer of weight 1 sent frames of 12 MB back to back, and decisions took seconds.

**Cause.** The replica thread decoded each frame before any check, for about 0.25 s, so every hop of a decision waited for one. By reading, four such frames
also filled the 48 MB for waiting frames, and then the frames of any peer above its time budget were dropped, those of the leader included.

**Fix.** Another thread decodes frames above 512 KiB, of the consensus and the checkpoint channel. The frame stays in its peer's backlog meanwhile, which keeps the
order and stops the socket. Beyond the total, the largest backlog is dropped.

**A failed attempt** suspended a peer for the CPU time of its decoding. That kept the flood to half of the thread, but the hops still met a frame half of the time.

**Real processes.** Four honest nodes, one run of 40 s each on a loaded machine. Without the flood the median was 0.07 to 0.10 s.

| Build | Median time to a receipt | Highest |
| --- | --- | --- |
| Before | 1.69 s | 2.68 s |
| Suspending the peer | 0.77 s | 1.79 s |
| The fix | 0.11 s | 0.26 s |
| The fix, with frames just under 512 KiB (0.15 s without them) | 0.41 s | 1.57 s |

**Tests.** Seen failing without the fix: `PeerTransportTest.decodingALargeFrameDelaysOnlyItsOwnSender` and
`InboundLimitsTest.aFullTotalDropsTheLargestBacklogAndNotAnotherPeersFrames`.

**Cost.** A thread start and a handoff per large frame, not measured. An honest large frame still waits for one frame of each flooding peer. On one core the
decoder takes up to half of it; that was not run.

The sum of the peers' budgets has [its own fix](many-flooding-peers.md).
