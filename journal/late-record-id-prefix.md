# A late record on a similar ID hid two conflicting late records

**Found by** an independent model-run test of the evidence fixes. A node recorded a choice on an ID that differed from a proposal's in the last byte, and then a yes and a no
on the proposal. No offense entry followed.

**Cause.** The index keyed late records by 16 bytes of the ID, as if it were a hash. The signer chooses it. Readers take each signer's first row, which was the other ID's.

**Fix.** A new kind of row holds the whole ID. Reading on until a block names the ID needs no new format, but lets one signer slow every reader, so it was not built.

**Tests.** The case `similar_id` of `DiskChoiceConflictTest`, which failed without the fix.

**Cost.** Index version 3. Each lookup of a late record takes a second seek, for the rows of version 2, and pruning no longer deletes those.

**Related.** The same test found two more choices that were never compared with a counted ballot. No reader shows either of them.

- One of another epoch, or a late record, that reaches no block, since [fixed](unrecorded-changed-choice.md).
- A late record from before the proposal's opening, since [fixed within an epoch](late-record-before-opening.md).
