# Keys with one hash code stopped commits and reads

**Found by** an independent model-run test of ordering. A member, or a peer of weight 1, sent atomic proposals whose 2,048 keys had one
`String.hashCode`. Other members then waited 19 to 27 s, and reads were refused.

**Cause.** `Proposal` looked for repeated keys with a `HashSet<List<String>>` in every decoding. A list is not `Comparable`, so colliding
keys were compared in pairs.

**Fix.** A sorted set, which uses no hash code. Nothing else was tried.

**Test.** `ProposalTest.decodesKeysWithOneHashCodeWithinTheAllocationLimit` bounds the work by its allocation. Without the fix it failed
with 68.7 MB. A compiler that removed the iterators of `List.equals` would hide the old fault from this test.

**Real processes**, one run each, with eight clusters on one machine. The peer's case and both controls pass. The member's case then
failed its latency limit, with a peak of 7.2 s against 5.0 s in the control. After the limits on a backlog's work and on the bytes in
flight, and on a less loaded machine, it passed with a peak of 0.59 s.

**Cost.** About 11 comparisons per key of the largest proposal. Not measured. A proposal in the basic layout does not run this code.

**Other tables**, by reading. The categories of `BatchTerms` consist of the charter's types and the snapshot's members, which no sender
chooses. A map keyed by `Statement` holds a bounded number of statements per sender. `SignedProposal.verifyAll` can be made to compare the
signatures of one batch in pairs, but only invalid ones, after which their sender is ignored. `SyncServer` can be made to compare 4,096
keys in pairs, on a thread of its own that charges the time to its rate limit. The CLI hashes the keys of its user's own file.

Large frames without a collision also took most of the replica thread; see [large-frames-block-replica.md](large-frames-block-replica.md).
