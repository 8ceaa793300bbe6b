# The manual's guard for a field failed on a number

**Found by** a model-run test that followed the manual. With the README's value `0.15`, the recommended guard `has(value.price)` failed, so later rules were skipped and the ballot was manual.

**Cause.** CEL defines `has` only on maps and messages. The manual's advice was incomplete.

| Option | Verdict |
| --- | --- |
| Make `has` false on other values | Rejected. An upgrade would turn manual ballots of unchanged policies into irrevocable ones, and conditions would no longer be CEL. |
| **Recommend `type(value) == map && has(value.price)`** | Chosen. The shorter guard still gives a manual ballot, and `ballots list` names the reason. |

**Test.** `RuleSetTest.evaluatesConditions` has the recommended guard on a number and on a map. It passes on the earlier code too, since only the manual changed.
