# A slow link hid a wrong clock

**Found by** an independent model-run test of the fixes for slow links. Behind a one-way delay of 0.6 s, a node whose clock was 2 h behind stayed ready and returned a replaced value.

**Cause.** The clock probe ignored the times in answers that took over 1 s.

**Fix.** Such a round replaces the known offset if the two differ by more than the round's age, which bounds its error.

**Test.** `SlowNetworkTest.aNodeBehindASlowLinkNoticesAWrongClockAndItsCorrection`, which failed without the fix.

**Cost.** None known. A change of the offset that is smaller than the round trip still goes unnoticed.
