# With two URLs, one node ended a filtered list early

**Found by** a model-run review of [the fix of short pages](short-pages.md).

**Symptom.** The second of two nodes answered each request after 2 s with an empty page of 250 indexes. `list --key` printed no row and a `next_from`, and
exited with 0, although the first node had proved a match.

**Cause.** Every listing stopped at half of its timeout, and reported success.

**Fix.** A listing succeeds only at its end or its limit. It uses the whole timeout, and then prints the confirmed rows and `next_from` and exits with 3.
`keys` shares that loop.

**What no client can do.** "No match up to the end" against "no match in the next 250" fits a faulty second node, and also a faulty first node beside an honest one
at its work limit. Taking the longer page would let the first omit matches. So two URLs give a right answer or none, and a third URL gives the right one.

**Tests.** `failsIfShortPagesKeepAFilteredListFromItsEnd` and `printsTheConfirmedPagesBeforeAnUnavailableOne` in `ConfirmedListsTest`; both failed without the fix.

**Cost.** A list that honest nodes cannot finish within the timeout exits with 3 too. The changelog has the upgrade step.

## Under rules version 4

The client continues the short pages of each node by itself, [at one height](reads-at-one-height.md). A node that does not finish in time is left out of `reported_by`, and the list completes.
See `ComparedReadsTest.completesAFilteredListDespiteTheSlowShortPagesOfTheOtherNode`.
