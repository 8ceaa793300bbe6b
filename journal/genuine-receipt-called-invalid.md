# Verdicts that a proof does not support

**Found by** model-run tests of a member's work, of the clients, of boards and of the explorer.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Both verifiers called a genuine receipt invalid if its head preceded `--trusted-head` | The check of the head's epoch threw the exception for a forgery | No verdict, like any other fact that rests on retired keys | Two cases of `test-vectors/version-4/commands.json`, which expected 1 |
| With a later `time_ms` added to its file, a replaced value was "in force" at that time | The query is not signed, and the answer for a time after the head is a forecast | Both verifiers and `value` print a `condition` | `saved-reads.test.js` |
| `ballots verify --policy` accepted one instruction of a stranger, for a member that does not exist | Each of the member's zero ballots had enough officers | It requires a ballot | `BoardProcessTest` |
| `cirrane verify` accepted `"version": "1"` and `"kind": 0`, which verify.js calls invalid | Jackson's default binding coerces | A saved read has a strict form | `saved-reads.test.js` |
| `cirrane verify` refused a saved history of 51 MB | The token limit of one response applied to the whole file | Each of `proofs` is decoded and counted by itself | `LimitsTest` |
| `receipt --head` failed with `--trusted-head` if a ballot was of an earlier epoch | The earlier snapshots' paths led to the receipt's own head, and were dropped | `/v1/proofs/header` gives their paths to the given head | `ReceiptCommandsTest` |

Refusing a forecast would break `value --at` for scheduled prices. A receipt route for a given height would need that block's finalization, which a node need not have.

A model-run test of the fix found that the new route's 404 at a node of an earlier release became exit code 1. The client then builds the receipt from the genesis as before, or else exits with 3.

A receipt of rules versions 1 to 3, a page or a head whose transitions start after the genesis was invalid too, although a node sends that to a client that knows the epoch.
Both commands now prepend another file's transitions, and else give no verdict, as under rules version 4. Transitions that are not consecutive stay invalid.
The price is that a forged `head.epoch` on a receipt without transitions gets no verdict instead of `valid: false`; without that epoch's snapshot nothing distinguishes the two.
`VerifyCommandTest.anOldReceiptThatStartsAfterTheGenesisNeedsTheEarlierTransitions`, `aPageThatStartsAfterTheGenesisNeedsTheEarlierTransitions` and two cases of `test-vectors/commands.json` show it.

**What remains.** verify.js gives no verdict above 8 million JSON values, and `--output` does not check that.
