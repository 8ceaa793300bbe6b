# One node emptied lists and delayed followers with short pages

**Found by** two independent model-run tests of the client fixes. The first symptom is a regression of [the confirmation by a second node](one-node-believed.md).

- A faulty second URL answered `{"entries":[],"next_index":before-1}`. `list --newest-first` printed no entry after half of its timeout, and exited with 0.
- A faulty node answered with one entry just before the client would ask another. After 45 s, `watch` had 27 of 500 entries, and `Dispatcher.java` 4.

**Cause.** Of two consistent pages the client takes the shorter one, and nothing required progress of a page. A backward list started at index 2^53, and a
forward one could continue beyond the ledger. A follower granted its whole wait although it had verified further entries, and never confirmed an end.

**Fix.** `PageFetcher` bounds `before` and `next_index` by a confirmed head, and asks without a wait below the verified size. A follower reads the head in the
background. With several URLs, a page that is neither full nor covers 250 indexes is a failure of its node. A node whose page is not full, and shorter than another's, is demoted.
Taking the longer page was rejected: an honest filtered page can end at the node's work limit, and a faulty node could then omit every later match.

**Tests.** In `FaultyNodeTest`: `listsAllEntriesDespiteEmptyPagesOfTheSecondNode`, `demotesANodeThatShortensAFilteredPage`, `replacesAPageThatEndsBeforeItIsFull` and
`aFollowerDetectsAStaleEndOfTheLedger`. Each failed without its part of the fix. `dispatcher.test.mjs` covers short pages with and without `--once`.

**Cost.** A backward list first reads the head. A follower with several URLs makes up to two head requests a second. If all of several URLs lack older history, a backward
page that reaches it within 250 indexes is `unavailable`; before, the next page was.

**Limits.** With only two URLs, a faulty node can hold a filtered search to 250 indexes a request, so `list` can [time out](list-ends-early.md). A node can still
slow a download, for up to half of a call's timeout. That changes no answer.
