# A member waited for the whole backlog of many others

Found by a model-run review of [an earlier fix](flood-starves-member.md), and shown in a unit test only.

**Cause.** The first proposals of about 24 members can fill a node's 3 MiB in flight. Among first proposals the oldest went first, so a member that had just been served
again preceded a newer one. The wait was bounded by the node's queue of 16 MiB.

**Fix.** A proposal's wait counts from its acceptance or its member's last opened proposal, whichever is later. The latter alone would keep a member whose
proposals are all dropped in front for ever.

**Test.** `InFlightProposalsTest.aMemberGetsItsTurnAlthoughTheOlderBacklogsOfOthersFillTheLimit`, seen failing without the fix.

**Cost.** None known.
