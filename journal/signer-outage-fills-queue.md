# A node without its signer exited early

**Found by** a model-run test that stopped a separate signer under 100 proposals a second. The node exited after 431 and 463 s, not the documented 10 minutes, with `thread signer has 65536 queued requests`.

**Cause.** The replica requested a notarize vote and sent a header for every block, however many requests were unanswered. The signer would have had to process all of them on its return.

| Option | Result |
| --- | --- |
| A longer queue | Faster blocks fill any length, and the return takes longer |
| Request nothing while the connection is down | Misses a signer that is connected and stalled, and the simulator would not run it |
| **Count the unanswered requests** | Chosen |

**Fix.** From 2,048 unanswered requests on, the replica adds no notarize or finalize vote, header, head or ballot. The next head repairs the signer's view of the chain, and the scan finds the pages that it skipped.
A first attempt missed the header that each commit sends; the test showed that. Requests per window and per epoch continue, about two a second in the test.

**Cost.** One counter.

**Test.** `SignerOutageTest`.
