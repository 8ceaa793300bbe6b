# A restart dropped a late answer on a proposal from before the node's admission

**Found by** an independent model-run test of voting. A readmitted node's webhook promised an answer, the proposal passed, and the node restarted a second later. It never asked again, so its `no` was not recorded.

**Cause.** The journal did not cover the batch's opening epoch, which looked like a lost journal. Such a node makes no new choice on a decided proposal.

**Fix.** `JournalCoverage` requires the journal only from the first epoch whose snapshot has the node's ID. An earlier holder of that ID still counts, since it may be the same node with other keys.

**Test.** The case of `AdmittedVoterTest` with an intact journal was seen failing without the fix. The other requires that a lost journal still prevents the question.
In one rerun with real processes, the `no` was recorded.

**Cost.** For a batch that the journal does not cover from its opening, one epoch lookup per epoch before the admission, which is cached.
