# A block with many decisions could not be repaired

Suspected by an independent model-run review of `HistoryServer`.

**Symptom.** A valid block with 65,536 superseded decisions gave a repair response of 12,994,341 bytes, above the frame limit of 12 MiB.

**Cause.** A stored block includes its entries, which the limit on a body does not bound.

**Fix.** Such a block is sent in parts, and a response ends before a block that would overflow it. The server starts the parts, so a peer of an earlier
release gets no unknown request. A decoded block holds a bounded number of entries.

**Test.** `StorageMaintenanceTest.repairsABlockWhoseEntriesExceedAFrame` failed before the fix. Its fixture now enforces the frame limit. Not run on real processes.

**Cost.** A faulty peer can make a repairing node buffer 64 MiB in place of 12. The server decodes the block again for each part.
