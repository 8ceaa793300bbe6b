# Retired keys could undo an override

**Problem.** With a trusted head of epoch T, both verifiers took `ledger_size` and the time of the header that closed epoch T-1 from the file's transitions. Only the keys of T-1 sign that header.
A quorum of those retired keys could sign another one with the same next snapshot and `ledger_size` 0. Every governance decision then looked pending, so an overridden weight read as `in_force`.
The vector `version-4/trusted/value-forged-size.json` got that wrong answer from both verifiers.

| Option | Verdict |
| --- | --- |
| No verdict on governance keys in the trusted epoch | Safe, but a recent head is the usual trusted one, and `keys` lists governance keys |
| Prove the closing header through the head's header log | Exact. It needs a new field in saved reads, and files without it would still need another rule. |
| Prove the decision's entry, which names its epoch | A file would depend on its verifier's trust, and a pruned node lacks the entry |
| **Compare the version's time with the header's** | Chosen. The block after a passed change is a boundary, so only changes of the header's own block can be pending. The map authenticates their time. |

**Cost.** Two cases get no verdict from a trusted head: a decision with the header's own time, since consecutive blocks can have one time, and a governance key at a past time before the end of the trusted epoch.

**Tests.** `OverrideVectors` writes the vectors, which `VerifyCommandTest` and the tests of `verifier-js` run.
