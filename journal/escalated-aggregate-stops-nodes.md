# One escalation of an aggregate stopped every node

**Found by** a model-run test of [the fix for signatures that missed the detector](signatures-that-missed-the-detector.md), which caused it. No release has it.
A node with 1% of the weight escalated a record with an aggregate's attestation, and all three honest nodes exited within 3 s. No signature had to be valid.

**Cause.** The decoder accepted the message, and each of its two consumers had to check for one signer. The fix replaced the detector's check by a constructor that throws, on the replica's thread.

**Fix.** `Inputs` refuses such a record, as `SubmittedRecord` does, so the message fails to decode. The other consumer's check is gone. Restoring the detector's check would have left the same trap for a third consumer.

**Test.** `MessageCodecTest.refusesAnEscalationOfAnAggregate`, which failed before.
