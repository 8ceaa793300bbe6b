# A manual late vote got a rejoined node accused

**Found by** an independent model-run test of histories. A node voted no, lost its journal, and voted yes in a later epoch, which its rejoin excused. After another boundary and the outcome,
it accepted its operator's late no, and the ledger recorded it as an offender.

**Cause.** `DecidedProposals` took the node's first ballot of the earlier epochs as binding. No rejoin excuses a change from the last one.

**Fix.** It searches from the deciding epoch backward. The manual vote, the stored questions and the check after a restart all use that result.

**Test.** Seen failing without the fix: `DecidedProposalsTest.theLastOfTwoEarlierBallotsBindsTheNode`. One rerun with real processes passed.

**Cost.** None.
