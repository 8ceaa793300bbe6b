# A node that caught up judged proposals by later values

**Found by** a model-run test that paused a node under a load of ordered writes. With a rule against decreases, the node cast late `no` ballots on increases.

**Cause.** The policy thread reads the store, which the replica can have advanced by many blocks. A page that still looked open was judged by the newest value, unless that value
was the proposal's own. So a later proposal on the key hid the outcome. The size up to which outcomes were known also rose with each new page, before the outcomes had arrived.
`offenders` and `now_ms` ran ahead in the same way.

| Option | Verdict |
| --- | --- |
| Look up the outcome whenever the key has changed | Not enough. The lookup ends at the latest head, which a replay can lack. |
| Wait until the policy thread has caught up | Not built. Under load it never has. |
| **Show the rules the ledger as far as the policy thread has seen its entries** | Chosen. The page shows the proposal as open there. |

Only entries advance that size. The offenders travel in the same queue, and the time is that of the last seen entry while others are on their way.
If the page shows an outcome that no head covers yet, the rules read the state at the opening. That case had given `manual`, and so lost the late ballot.
A governed setting has no such history, so a rule that reads a newer one gives `manual`.

**Cost.** One search in the key's history if a rule or the webhook reads a key that has changed in the unseen entries.

**Test.** `PolicyEngineTest.aReplicaThatIsAheadShowsTheRulesNoLaterState`, `anOutcomeThatNoHeadCoversLosesNoLateBallot`.
