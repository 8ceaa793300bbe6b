# Three mistakes around unknown types

**Found by** model-run tests of boards and of the public interfaces.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a misspelled type was corrected, the node cast no late ballot on proposals that had passed over 60 s earlier | Only an invalid file kept such pages | Their numbers are kept until the next reload, which loads them again |
| `"node_ban,weight_change".contains(proposal_type)` withheld every default yes | The check ignored which operand is the call's target | It knows the target, and checks each name in such a literal |
| A misspelling was missed in a map's keys, in the range of `exists`, and as a negation under `== false` or `? :` | Only lists, `!` and `!=` were read | Maps and ranges are read. Any enclosing call but `&&` and `\|\|` counts as a negation. |

Keeping the pages as for an invalid file was not built. An unknown type can last for days while the other rules work, and the pages beyond the memory's bound would be loaded and dropped in a loop.

**Cost.** A file whose misspelling was missed now withholds its default yes, and `policy test` exits with 1.

**Tests.** `PolicyChangeTest.aCorrectedTypeDecidesALateBallotLongAfterTheOutcome`, `RuleSetTest.onlyAMisspelledTypeIsUnknown`, `aMisspelledTypeCannotMakeARuleVoteYes`.
