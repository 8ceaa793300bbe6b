# The ballots of slow nodes miss each leader

**Found by** an independent model-run test of the fixes for slow links. Five of 24 equal nodes had a one-way delay of 2 s, under up to 20 proposals a second.
Of eight unanimous proposals that needed 80% within 20 s, five expired in one run and none in the next. Without the load they passed within 7 s.

**Cause.** By reading: the ballots reach a leader whose window has ended, nobody forwards them, and nothing is escalated while other inputs are notarized.

**Open.** No fix has been tried, and no deterministic test shows it yet. In a simulation that delayed only the sending of five of 24 nodes, by 4 s, nothing expired.
