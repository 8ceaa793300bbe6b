# Each restart ended a term

**Found by** a model-run test on 600 nodes. While 140 of them restarted, 47 windows were nullified in 54 s, against none before. Only 33 objections were logged.

## Cause

A restarted node votes from the window after its fence, so a committed fence asks for the end of the window. The leader waited for the natural end only if that came within its 1.5 s, and commits
no longer renewed those. A window of 600 nodes lasts 2.2 to 3.8 s, so nearly every fence ended a term. The tests had blocks of 45 ms, whose windows just fit.

## Fix

Commits renew the term for 3.5 s after the request, or 10.5 s in a backlog, and the leader lets the window run out if that fits. An idle or slow chain still hands over after 1 s, which costs little there.

| Other option, not built | Why not |
| --- | --- |
| No limit while the chain is busy | A faulty leader could stretch 32 views to 45 s, and keep a node from voting that long |
| The leader hurries through the window with small blocks | Each block costs every node a fixed time, just when restarts load them |
| Shorter windows | Their length is part of the signing rules |

**Cost.** Under load a node rejoins after the rest of a window, on average 1 to 2 s at 600 nodes, in place of at most 1.2 s. A faulty leader can delay a rejoin by 5.4 s, or 12.4 s in a backlog, in place of 1.9 s.
A node that waits over 3 s signs a second fence. These figures are arithmetic; the fix has not run on 600 nodes.

A second fault during that wait is likelier too. A model-run test paused one of four equal nodes 0.6 s after a restarted one had opened its API. Decisions stalled for 4.2 to 5.4 s, until the restarted node resumed from its journal,
in six of six trials, against one of six with release 0.4.0.

**Test.** `BacklogTermTest.restartsThroughoutSeveralWindowsEndNoTerm` restarts eight nodes under windows of 3.2 s. Without the fix, the first restart ended the term after 740 ms.
