# A withdrawal waited behind another member's at the same node

**Found by** an independent model-run test of [the fix for large withdrawals](large-withdrawals.md), with one of four nodes down.

**Symptom.** One member withdrew 2,400 proposals of 2,000 changes. Of another member's 24 plain withdrawals at the same node, three waited over 5 s, and their proposals passed.

**Cause.** `Outbox` resent the 256 oldest withdrawals, whatever their members. If a newer one's first send was lost, it waited for nearly the whole backlog.

**Fix.** Members take turns in each resend.

**Test.** `OutboxTest.membersTakeTurnsInAResendOfWithdrawals`, seen failing without the fix. In one rerun with real processes, at a load average of 95 on 32 cores, all 24 were
withdrawn, within 0.6 to 3.7 s.

**Cost.** A resend passes over all held withdrawals, at most 4,096.

**Still open.** Members share a node's 4,096 withdrawals, beyond which it answers `overloaded` (`OutboxTest.knownIssueOneMembersWithdrawalsFillANode`).
An independent model-run test saw that once, for 83 of 100 withdrawals. No fix was tried. By the code, a leader's pool of 1,024 reserves space per node, not per member,
so a resend that meets a full pool can wait for the next one.
