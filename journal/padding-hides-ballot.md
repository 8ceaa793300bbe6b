# Padding before and after a ballot hid it (partly fixed)

Found by a model-run reading of the manual and the code, which excused it.

**Cause.** A full budget drops its newest set. An arrival was compared with the held sets first, but with the tallies only later.

**Fix.** An arrival is compared with the tallies too. One verified set per signer that contradicts a tally is held outside the budgets.

**What remains.** The padding still hides A if B is not in a tally when A arrives: B comes later, or its batch has closed and needs a paced read.
A claim also expires while the only holder of its rival is down for over 30 s. The same argument covers both, and nobody else has checked it.
A proof needs the signature A itself. An offender can sign more ballots than any store holds, and each is as likely to be contradicted later as A.
So a node must drop one, and with any fixed rule the offender contradicts that one. The argument shows that a bound must exist, not that
these bounds are the best: a store on disk would raise them. Not reading from a sender with a full budget was rejected on paper, since
an overload fills the budgets of honest nodes too.

**Test.** Seen failing without the fix: `DurableClaimTest.aFloodOfNewBallotsDoesNotHideOneThatContradictsTheChain`.
The open cases have the two `knownIssue` tests of that class.

**Cost.** One tally comparison per leaf of a set that stays unrecorded. Not measured.
