# `ballots submit` reported a refusal after it had cast ballots

**Found by** a model-run test of the public interfaces. With the files of two officers and a former one on 64 proposals, the command printed only the refusal and exited with 2, "stores nothing".
All 64 irrevocable ballots were in the ledger.

**Cause.** The command sends 128 instructions per request. Each request is atomic, and an error in a later one discarded the earlier results.

| Option | Verdict |
| --- | --- |
| One request | Not built. The files have no bound, and a body has 1 MiB. |
| Put each officer into the first request | Not built. It misses an unknown or expired proposal, and an officer's earlier choice. |
| **Check the later requests first, and report what a remaining failure leaves** | Chosen |

The instructions on one proposal share a request, so the check of one request does not depend on the others. A deadline can still pass, or a node stop, between the check and the request.
The command then prints the results so far, lists the other proposals, and exits with 3.

**Cost.** The route `POST /v1/instructions/dry-run`, and one more round trip per request after the first. A node of an earlier release lacks the route, so it takes at most 128 instructions per command.

**Test.** `FaultyOperatorRoutesTest.submitCastsNothingBeforeARefusalOrReportsWhatItHasCast`.
