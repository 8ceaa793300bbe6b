# A rate limit starved the receipts

**Problem.** Behind a proxy that admits 10 requests a second and no WebSocket, 78 of 100 passed rows were reported as `unknown` after 60 s.
Each round submitted the proposal and then asked for the receipt. A refused second request started the round again, so two requests in a row had to be admitted.

| Option | Result |
| --- | --- |
| Submit once | A node that loses or withholds the proposal is never replaced |
| Treat status 429 as an overload | nginx refuses with 503 by default |
| Submit again after growing delays | About four more requests per row in a minute, by arithmetic, which is twice the useful traffic |
| Submit again only after a node itself has answered without the outcome (chosen) | Every admitted request is progress. While no node answers, another submission could not help. |

Submissions and receipt requests rotate through the nodes separately. With one counter, two nodes could send every submission to the same one.

**Test.** `CheckedResultsTest.repeatsNoSubmissionAfterAProxyRefusesAReceipt`.

**Cost.** After a node's crash, the next node's wait of 2 s precedes the second submission.
