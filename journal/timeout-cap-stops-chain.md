# A block that took over 5 s stopped the chain for good

**Found by** reading, after a measurement of the costliest valid block: writes to keys with long schedules make its four sources of turns take 3.2 s on our cores. The rules fix that work, so a core at half the speed needs over 6 s,
whoever leads. The timeout was capped at 5 s, and a leader sends no heartbeat while it executes. In the simulator, with blocks of ballots that take 7 s, a proposal had no outcome after 15 minutes and 181 nullified windows.

**Fix.** Every four failed windows at the highest scale double the cap, up to 80 s, at a node whose ticks were a quarter of the cap apart since the last notarization. Windows fail only while a quorum nullifies them, so an outage does not raise it. Faulty nodes need eleven leaders in a row for the first doubling.

| A block takes | Time to the outcome, one seed each |
| --- | --- |
| 6 to 7 s | 63, 69 and 85 s |
| 10 s | 218 and 223 s |
| 20 s | 408 and 490 s |
| 40 s | Over 15 minutes |

| Other option, not built | Why not |
| --- | --- |
| A higher cap at once | Five faulty leaders in a row would reach it |
| Heartbeats from another thread | The term's time would end the window instead, and a hung replica would look alive |
| Less work per block | It needs a rules version, and a slower core exceeds any such bound |

**What failed.** The first version, which the table measures, raised the cap in every long stall. After one that a wrong clock or a faulty voter had caused, a silent leader then cost 80 s.
`CatchUpFaultTest.aNodeFetchesMoreNullificationsThanOneReplyHolds` and `ClockRuleTest.aStallStoresTheProposalsABoundedNumberOfTimes` showed it. A pause of the process also counts as a gap between ticks.

**What remains.** An empty block lowers the timeout again. If only blocks with ballots are slow, those can come between the failures: in one of eight runs the proposal passed, but its late ballots then failed for 15 minutes.

**Test.** `SlowBlockTest` failed without the fix.
