# `not_awaiting` without a ballot, and unrecorded webhook answers (partly open)

**Found by** an independent model-run test of histories: 4 of 150 and 1 of 226 cases. Its load was run three more times after the fixes
to late ballots, each for 60 s on nine real nodes under faults.

**`not_awaiting` was not reproduced.** Of 349 such results, 322 were for proposals that never got an entry. For the other 27, no client
had seen the proposal open before the request.

**Away from faults, no answer was lost**, of 1,308.

**Open: answers around restarts.** Two runs had only kills, stops and pauses. In each, 34 answers of the mock webhook had no ballot at the
end, of 1,280 and 1,363 near a fault. All were of the one node that sends every proposal to the webhook, which was restarted five
times in a minute. The mock answers `later`, and hands each answer to one poll, also to that of a dead process. A node does not repeat a decided proposal whose
promised answer never comes, so that may be the cause. This is not shown. Answering repeated questions at once did not change the count.
No test reproduces it.
