# A client believed one node

**Found by** independent model-run tests of clients, answers and proofs. With one faulty node before honest ones:

- `watch`, lists and both dispatchers ended early, and `list --newest-first` and `--since` accepted a gap.
- `submit` reported a refusal of a proposal that passed, and `--no-wait` printed an ID that the node chose.
- `tally` confirmed an invented proposal as open, and `evidence export` saved another entry.

A review added that `list --open` showed any member's name, and that a node could prolong `history` past its timeout.

**Cause.** `RequestExecutor` ended a call at the first refusal, or at the first answer with valid signatures, and preferred that node from then on.
On a stream, a node in its handshake counted as unreachable, and a copy at a node that had closed its connection was forgotten.

**Fix.** Each query states in a `Confirmation` which answers need a second node, and the executor applies that to all calls. `PageRules` checks
a page against the verified ledger size and against the second node's page. Only a failure changes the order of the nodes. An unconfirmed refusal of a
submission stands only if no other node is reachable or may hold a copy. An open tally needs the member's signature, and does not refute a 404.
An open proposal needs a key that its member has had. `dispatcher.mjs` asks the next node after an empty page.

**Not done.** The status remains one node's report. The lists of keys and of open proposals have [their own fix](unproved-lists.md).
A client that reaches one node can still get a stale answer.

**Tests.** `FaultyNodeTest` runs the commands and `Dispatcher.java` behind a node that forges, replays, omits, refuses, stalls or drops.
`UnconfirmedRefusalTest` covers the stream, `PageRulesTest` the pages, and `dispatcher.test.mjs` the second dispatcher.

**Cost.** With several URLs, a head, value, tally, history, dry run, filtered or last page, and any refusal take a second request and read barrier,
one after the other. If the only other node is paused, an answer waits up to 5 s and a refusal 10 s. If it answers 503, a refusal becomes `unavailable`.
`list --open` first reads the current epoch. A proposal that passes over a stream sends nothing more. Not measured.

## Under rules version 4

The waivers are gone with the rules of a second node. An answer that no proof covers is [read at one height](reads-at-one-height.md) from all URLs, and its output has `proved: false` and `reported_by`.
Late ballots in pages and reports are compared too. See `namesTheOnlyNodeThatAnswers` and the forgeries of late ballots in `ComparedReadsTest`.
