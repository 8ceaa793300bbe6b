# A signer's restart voided a forced recovery

**Found by** an independent model-run test of restarts. A forced node's separate signer restarted and refused every vote. The node still
reported that it was forced, and the ledger stayed halted.

**Cause.** The consent lives only in the signer's memory, and the node compared only the journal's records after a reconnection.

**Fix.** The node repeats the request that forced voting before its unanswered ones, until a new floor has ended the recovery. Storing
the consent was not built: it must not outlive the node's process.

**Test.** `RemoteSignerTest.aForcedRecoverySurvivesARestartOfTheSigner`.

**Real processes**, one run each. The case and its control pass.

**Cost.** One journal rewrite per reconnection during a forced recovery. No format changes.
