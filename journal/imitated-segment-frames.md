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

**Cost.** Only a damaged file takes these paths. A repair decodes the blocks after the damage twice.

**Limit.** If damage to synced data destroys the header of the newest block, and that block holds imitations, no later frame contradicts them. By reading, a start can then fail until `index/` is deleted. Only the salt would close that.

**Tests.** All four cases of `ImitatedFrameTest` fail without the fix.
