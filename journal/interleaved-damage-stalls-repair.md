# Interleaved damage stalled the repair

Found by an independent model-run review of storage.

**Symptom.** Of four blocks in one group of 32 entries, one store had the first and third damaged, and its peer the others. Neither repaired any.

**Cause.** A peer proves a block with the earlier blocks of its group. The scrubber worked downward, and stopped at the first block that no peer delivered.

**Fix.** The scrubber skips only the rest of that run of damaged blocks, and continues with the earlier runs.

**Test.** `ScatteredDamageTest.repairsInterleavedDamage`, which repaired 0 of 4 blocks without the fix.

**Cost.** While peers are silent, a pass waits for their timeouts once per run of damaged blocks, in place of once per file.
