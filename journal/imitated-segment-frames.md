# A proposal's bytes passed for a segment's record

**Found by** a model-run test of storage. A member put valid frames, with checksum and height, into the Merkle siblings of its proposals. After a torn append of that block, every start exited with 2.
After one damaged page, the repair fetched nothing and wrote the empty record back with a valid checksum.

**Cause.** After a bad frame, the scan searched the following bytes, which are that frame's payload, and accepted any frame of the same or a later height.

**Options.**

| Option | Result |
| --- | --- |
| A secret salt in the checksum | Complete, but a new format for segments, backups and archives |
| Accept only payloads that decode as a block | A member controls 320 consecutive bytes, which can hold an empty block |
| Use the footer's offsets | The newest file has none, and a torn one can end in an imitated footer |
| Use the contiguity of frames, and authenticate in the repair | Chosen |

**Fix.**

- A damaged frame is skipped whole if the next header, or the end of the frames, confirms its length.
- A search never returns the damaged frame's own height. So after a torn append, imitations follow a missing record, and a start does not execute them.
- A later frame displaces the searched ones that leave it no room.
- A repair checks each record after the first missing one against its child's parent hash, and fetches it otherwise.
- An orphan's record that is not a block of its height counts as absent.

A reading of that first fix found that a member can also imitate a valid empty block, which a start would execute as final: after damage to the header of the newest indexed block, or from an orphan.
A start now moves the unindexed records that a search found to an orphan, and executes orphans only up to a verified head.

**Cost.** Only a damaged file takes these paths. A repair decodes the blocks after the damage twice, and so does the execution of orphans, with one signature check per 256 blocks.

**The newest block.** An imitation could still stand in for a destroyed block that was indexed, and a repair kept it if no child contradicted it. The state holds that block's header, so no salt is needed.
A start now keeps the searched records of its newest files only as far as parent hashes link them to that header, and keeps a copy of the file if it drops one. A repair compares the newest block with it too.
Genuine records between two damaged places of such a file are therefore unavailable until the repair. Both cases of `noImitationStandsInForTheNewestIndexedBlock` failed before.

**Limit.** The files of a running backfill have no such check at a start, and a repair accepts a searched record whose child no peer delivers.

**Tests.** All five cases of `ImitatedFrameTest` fail without the fix.
