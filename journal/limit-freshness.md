# Faulty nodes can give a client an old head

**Found by** an independent model-run review of the promises.

**Cause.** A head that was valid yesterday is the same bytes today. An idle ledger writes nothing, so a head's age does not show that a newer one exists.

**What was fixed.** A client first asked only [a second node](one-node-believed.md), so two faulty URLs before an honest one gave it an old head and value, and no tally.
It now asks all its URLs for a head, epoch, value or tally, and takes the newest answer. `dispatcher.mjs` does so for the head.
`FaultyNodeTest.getsTheNewestAnswerDespiteTwoStaleNodes` and a test in `dispatcher.test.mjs` failed without that.

**Cost.** One request per URL, and a third round trip. A paused node delays such a call by 5 s, and is then skipped for 10 s. It delays `dispatcher.mjs --once` by 10 s. Not measured.

**Open.** Two faulty nodes still confirm each other's lists and refusals; `knownIssueTwoFaultyNodesConfirmAFalseList` shows it. No fix was tried. Those answers have no proof, so
a third node that could overrule or block two would give one faulty node that power. A majority would help from five URLs on.

**What remains.** A client gets an old head if none of its honest nodes answers in time. A fix is possible, and was not tried:
every honest node runs a read barrier, so the newest of authenticated answers from a third of the weight is current. A member can already get a provably
fresh head, from the receipt of a new proposal. The promise is that no *honest* node shows an old ledger, and it holds without this.

An independent model-run review checked the argument of the last paragraph, and its corrections are included.

## Under rules version 4

Lists of keys and histories are [proved](proved-reads.md), so any number of faulty nodes can only withhold them. `FaultyValueReadsTest` puts one and two faulty nodes before each command and call.

A client refuses a head that is over 30 s from its clock. That bounds a replay, and does not exclude it: within the maximum age, only a newer answer of another URL, or a head that the same client
has verified before, overrules it. `aReplayedAnswerLosesToANewerOneAndIsRefusedAfterTheMaximumAge` checks the bound and the first of these.

## Under rules version 4

A dry run is [read at one height](reads-at-one-height.md) from all URLs. A proof decides a difference, or the call fails, so two faulty nodes no longer outvote an honest one. A refusal of a read asks every URL, and names its nodes.
`FaultyNodeTest.answersQueriesLikeAnHonestNodeDespiteTwoFaultyOnes` and `ComparedReadsTest` cover that, and a filtered `export`, which no longer prints `valid`.

## A head from after the request

A head whose time follows the request would end a replay without a new format, up to the clocks' offsets. `--max-age 1s` approximates that. On four idle nodes, five reads in a row then took 0.5, 5.0, 0.5, 4.5 and 5.0 s
instead of about 0.5 s, since a requested empty block comes at most every 5 s. A block's time may also be 2 s ahead, so an exact bound adds that wait on any ledger, and fails for a client whose clock is ahead.
It was not made the default. `FaultyValueReadsTest.knownIssueAReplacedValueIsProvedWithinTheMaximumAge` shows the replay, and
`ComparedReadsTest.knownIssueAFaultyNodeEmptiesAFilteredListIfNoHonestOneAnswers` the unproved list.
