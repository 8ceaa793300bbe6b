# The fault scenario for checkpoints failed on a fast machine

**Found by** a run of all fault scenarios at `91516835`.

**Symptom.** `fast_sync` failed with "node-006 fetched no checkpoint". The node had caught up block by block, and the history had no violation.

**Cause.** The scenario was wrong. Its 200,000 entries took 17 s, and a node whose last block is under 20 s old asks for no checkpoint, as the manual of `2ccc73b2` says too.

**Fix.** The nodes stay down for at least 21 s. The load, the seed and every check are unchanged.

**Test.** The scenario itself.

**Cost.** A few seconds of the scenario.
