# A slow node shortened the wait for its own confirmation

**Found by** an independent model-run test of [the fix of early ends](list-ends-early.md), which let lists use their whole timeout.

**Symptom.** The first of three nodes sent true pages slowly, and forged the one that was requested in the last 0.3 s. `keys` printed it, and exited with 0.

**Cause.** An answer stood alone after three quarters of its call's timeout, and a command gives each call only the time that remains.

**Fix.** That wait follows the longest timeout of the client's calls, so a late call fails with `unavailable`. A fixed 5 s was rejected: a client
with shorter timeouts would get no answer while its second node is paused.

**Test.** `ConfirmedListsTest.acceptsNoUnconfirmedPageAtTheEndOfATimeout`, which failed without the fix.

**Cost.** On a client that also uses long timeouts, a call of under 5 s can fail while the only other node is paused.
