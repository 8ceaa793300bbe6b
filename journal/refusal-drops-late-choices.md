# One refusal by the signer dropped a whole late record

**Found by** a model-run review of the code, and reproduced in the simulator, with a choice that only the signer knew. It was not run with real processes.

**Symptom.** Of three late choices, one contradicted the signer's journal. None was recorded.

**Cause.** The signer refuses a request as a whole, and the node then dropped all of its up to 256 choices until its next start.

**Fix.** After a refusal the node sends the first half. It drops only a choice that is refused alone.

**Test.** Seen failing without the fix: `LateBallotTest.aRefusedLateChoiceDropsNoOtherOne`.

**Cost.** A refused choice splits the record before it into up to eight.
