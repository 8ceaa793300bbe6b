# Mirrors that list each other stay ready

**Found by** model-run tests of mirrors and of public bug reports. Two mirrors listed a node and each other. 45 s after the node had stopped, both were ready.

**Cause.** A mirror was current if a source's phase was not lagging. That report had no age, so each renewed the other's.

| Option | Verdict |
| --- | --- |
| Require a recent signed head | An idle ledger would write blocks for ever |
| Count hops | A cycle still lasts for the largest count times the interval |
| **Pass on the age of a node's confirmation** | Chosen. The age only grows in a cycle. |

The rejected options were not built. The bound is 20 s. A node is asked every 5 s, and a mirror every second, so that a chain of mirrors adds about a second per hop.
A mirror of an earlier release sends no age, and so confirms nothing.

**Test.** `MirrorSourcesTest.isCurrentOnlyByARecentConfirmationOfANode`.

## A restarted source delayed the failover

The same tests found that a mirror waited 11 s instead of 4 s for a stalled source if the other one had restarted in the last minute: its failed request for blocks still counted against it.
A source that answers again after a failed probe now loses that fault, but only once a minute. Otherwise a faulty one could keep a slow honest one from ever finishing a segment.

**Test.** `MirrorSourcesTest.aSourceThatReturnsFromAnOutageLosesItsBlockFaultOnce`.

## A mirror that was cut off answered reads of the present

**Found by** the same tests. It was unready, but a program that did not ask `/v1/ready` got the end of a list, a current value or a 404 as of its last head.

| Option | Verdict |
| --- | --- |
| Always refuse | The mirror of an ended ledger could no longer be read or copied |
| Serve only answers that carry a head | A list carries one, and a plain reader does not check its time |
| **Refuse unless the head is within the request's maximum age** | Chosen. The Java client sends its `--max-age` in a header. A following mirror and the explorer, which prints the age, accept any. |

The check is in the mirror's barrier, so final data is still served. The barrier first awaits a running confirmation, since a source's first head precedes that.

**Cost.** Plain reads of the present fail whenever the mirror is unready, also for the second after its only source has failed one probe.

**Test.** `StaleSourcesTest.aCutOffMirrorAnswersAReadOfThePresentOnlyWithinTheRequestsMaximumAge` replaces the test that showed the old list.
