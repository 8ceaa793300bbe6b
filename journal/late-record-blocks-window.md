# A starved late record kept a light node from signing

**Found by** a model's reading of the design, and reproduced in the simulator by dropping one record of a node with the weight 1.

**Cause.** Most nodes have a window of one merged record. If the record's proposals are decided before a block takes it, leaders serve it last, but it still filled the
signer's window for open proposals. Later choices stayed unsigned for as long as it waited, unless they were close to deciding a proposal. The release after 10 s needed
full bytes, not a full window.

| Option | Verdict |
| --- | --- |
| Do not count such a record in the window | Not built. In an overload each light node would accumulate up to 32 KiB of them, and resend all to each new leader. |
| Release it as soon as it is late | Not built. Records often become late on their way, and the next blocks take them, so each would be signed twice. |
| **Release it once it is 1 s old, late, and other choices wait** | Chosen. Its choices join the late records, which have their own window. |

**Cost.** While leaders starve late records, a node signs up to one more record a second for each slot of its window. A leader keeps the replaced copy for up to 5 s. This was not measured at 600 nodes.

**Test.** `RecordPacingTest.aRecordThatHasBecomeLateDelaysNoChoiceOnAnOpenProposal`.
