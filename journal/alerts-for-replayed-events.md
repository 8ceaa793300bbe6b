# A node that caught up fired alerts for old events

**Cause.** Counters and gauges follow what the process executes. In a `promtool` test with a replay, seven alerts fired.

| Option | Verdict |
| --- | --- |
| Count events only while ready | Not built. A node would miss an offense that is seconds old. |
| Silence all alerts during a replay | Not enough: `increase(...[10m])` outlasts the replay. |
| Export the event's own time | Chosen for offenses and rule failures. It is capped at the wall time, so a ledger that is ahead does not alert for its whole lead. |
| Pause an alert while the node is not ready and commits | Chosen for weights, quotas, unanswered ballots and nullified windows. A node that is stuck commits nothing, so they still fire. |

**Tests.** `packaging/alerts-test.yml` failed with the earlier rules. `MetricsTest` and `RuleFailuresTest` cover the two times.

**Limit.** An observing node commits and is never ready, so those alerts stay paused on it while the ledger is busy. `CirraneNodeNotVoting` fires there.
