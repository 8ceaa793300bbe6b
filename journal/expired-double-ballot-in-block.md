# A final block held a double ballot, and no offense was entered

**Found by** a model-run test of the core, on real nodes. A faulty leader had a counted yes. After the deadline it signed one record with a no on that proposal and a ballot on
an open one, and put it only into its own block.

**Cause.** Execution masks expired numbers. The detector compared such a record only if it had also received it in a message, and never an aggregate.

| Option | Result |
| --- | --- |
| Compare expired numbers in execution | It needs a rules version, and misses pages that have left the state. |
| Check every such record as a received one | Rejected on paper: an honest aggregate would make 600 records due, which reads as a backlog. |
| **Compare it with the tallies at the commit, and keep it as finished unless something differs** | Chosen. |

**Fix.** Each node takes a copy per signer of every record that may skip a ballot. A copy that contradicts a tally or a held record becomes due, and takes the path of a received
record. The others stay within 8 KiB per voter, so that two skipped choices meet. Pages that have left the state need stored blocks. Each node draws privately whether it reads
them, with 16 times its share of the weight: every honest node is left out with a probability below 1 in 40,000, and never in a cluster of up to 16 equal nodes.

**Cost.** Only blocks with a skipped ballot pay: one comparison per signer, within the work of one maintenance run. Nothing is written, and a replay skips it.

**Tests.** `HeldRecordTest.aSkippedChoiceThatOnlyABlockHoldsIsCompared` and `aSkippedChoiceInAnAggregateIsCompared`. All four cases failed before.
