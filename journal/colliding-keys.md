# Keys with one hash code stopped commits and reads

**Found by** an independent model-run test of ordering. A member, or a peer of weight 1, sent atomic proposals whose 2,048 keys had one
`String.hashCode`. Other members then waited 19 to 27 s, and reads were refused.

**Cause.** `Proposal` looked for repeated keys with a `HashSet<List<String>>` in every decoding. A list is not `Comparable`, so colliding
keys were compared in pairs.

**Fix.** A sorted set, which uses no hash code. Nothing else was tried.

**Test.** `ProposalTest.decodesKeysWithOneHashCodeWithinTheAllocationLimit` bounds the work by its allocation. Without the fix it failed
with 68.7 MB. A compiler that removed the iterators of `List.equals` would hide the old fault from this test.

**Real processes**, one run each, with eight clusters on one machine. The peer's case and both controls pass. **The member's case still
fails** its latency limit: the median is 0.15 s and no read is refused, but the highest latency is 7.2 s, against 5.0 s in the control.
The cause of that peak is unknown.

**Cost.** About 11 comparisons per key of the largest proposal. Not measured. A proposal in the basic layout does not run this code.

**Still open.** `BatchTerms`, `SignedProposal.verifyAll`, `SyncServer`, the maps keyed by `Statement` and the CLI hash outside input
too. `InboundScheduler` charges a peer at most 20 ms for a frame.
