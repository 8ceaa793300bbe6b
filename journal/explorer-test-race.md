# A test of the explorer failed now and then

Found by a run of the full checks on a loaded machine.

**Symptom.** The live page had two of three expected outcome badges.

**Cause.** The test waited for the last proposal's key anywhere on the page. The key also appears among the open proposals, before its
decision.

**Fix.** The test waits for the badge in that key's row. Its assertions are unchanged. The product was right.

**Cost.** None.
