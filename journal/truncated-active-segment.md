# A running node did not notice that its newest segment was truncated

**Found by** an independent model-run review of storage.

**Symptom.** The newest segment of one of four real nodes was truncated. The node repaired nothing in 30 s, and an audit of its directory failed.

**Cause.** The check for lost files trusted the appender's offsets. The next append restored the file's length, with zeros in the gap.

**Fix.** The appender compares the file's length with its offset before each write, and at each check for lost files. A truncation between that comparison and the write still waits for a read or a scrub.

**Cost.** One `fstat` per block.

**Test.** `DamageDetectionTest.repairsATruncatedActiveSegment` failed without the fix, except for its control.
