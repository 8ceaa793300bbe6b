# An ignored threshold, and a refusal that looked like an outcome

**Found by** a model-run test that followed the manual as a new member.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `ceremony assemble --type charter_change=70` exited with 0, and the genesis had 80 | A genesis raises that threshold to the highest other one | The command compares each option with the genesis, and refuses before it writes | `CeremonyTest.assembleRefusesAThresholdThatTheGenesisWouldRaise`, which failed before |
| `withdraw` with a wrong or rotated key exited with 1, which means decided | The node's code `not_open` covers both | A final refusal of an open proposal exits with 2. A new error code was rejected, since the stream encodes codes by their order and programs match them. | `MemberCommandsTest`, which expected 1 |

A later model-run test withdrew a proposal behind a backlog of decisions. The command's own repeat got `duplicate` while the outcome waited, and it exited with 1.
It now keeps waiting after that answer (`MemberCommandsTest.withdrawWaitsForTheOutcomeOfAWithdrawalThatTheChainHolds`, which failed before).

None of these costs anything.
