# A killed signer returned with a journal that its node did not expect

Found by an independent model-run test of the separate signer. In 4 of about 120 kills, the node exited with "another journal".

**Cause.** By reading: the node accepts the journal from before or after a list of requests, and a new floor in that list caused a write of its own.

**Fix.** A list of requests is one write, at its end.

**Test.** Seen failing without the fix: `SignerTest.aListOfRequestsIsOneWrite`.

**Cost.** None.
