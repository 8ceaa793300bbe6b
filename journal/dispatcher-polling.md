# The dispatchers did not end under load, and one waited for paused nodes

**Found by** two independent model-run tests of the client fixes. The faults of `dispatcher.mjs` are regressions of [the confirmation by a second node](one-node-believed.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `--once` never ended under load | `dispatcher.mjs` needed two empty pages in a row. `Dispatcher.java` needed to catch up with the ledger. | Both end at the size that two nodes' heads give at the start. |
| After an outage, a paused node stalled `dispatcher.mjs` for up to 960 s | Each failed round doubled the only timeout. | A request fails after 10 s without a byte, beyond its wait. Only a download that exceeds the total timeout doubles it, for its node. |
| When idle it visited every URL, so any paused or faulty node held it. With one entry per page, it applied 2 of 500 decisions in 45 s. | It moved on after each empty page, and stayed after any other. | It stays at one node, and reads two heads every 5 s. It moves on after a failure, or a page that is neither full nor reaches the verified size. |

**Tests.** Four new cases of `dispatcher.test.mjs` and `FaultyNodeTest.theDispatcherEndsAtTheLedgerSizeOfItsStart` failed without the fix.
The crash test now kills a dispatcher that runs without `--once`, because with it no request follows the last page.

**Cost.** Two head requests every 5 s with several URLs.
