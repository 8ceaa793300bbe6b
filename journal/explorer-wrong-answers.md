# Wrong answers of the explorer

**Found by** a model-run test in Chromium, on four nodes with a board.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At a cut-off mirror, nine pages said "Updated" with the present second | That time was the browser's | Every live region first checks a head's age and the mirror's own report, in `freshness.js` |
| With a trusted head, an earlier decision was "altered" | The receipt was fetched without `known_epoch` | It is fetched from the trusted epoch. An older file [gets no verdict](genuine-receipt-called-invalid.md). |
| A replaced value was green and "in force" | The time was after the proof's head | The verdict names the condition, and is not green |
| A reason of 1,128 characters was cut and signed | `maxlength` cuts a paste | An error before the confirmation |
| A corrected reason was "Submitted" and discarded; "the member's nodes cast yes" although one had voted no | The node's message claimed too much | It says that the first reason stands, and speaks for this node. The page shows differing ballots. |
| The page showed one officer, and signed with the key that another tab had stored | The key was loaded at the signing | Signing and removing compare it with the shown one |
| Verify kept a hash that Trust had replaced | Each visit recorded the hash as typed | Only typing does, until Trust saves another |
| Any file was "Saved" as a trusted head | Nothing parsed it | The worker checks it first |
| The signing page lacked the warning of cancelled values and the officer's own signature, kept an outdated message, dropped a filled form at the deadline, offered one after it, and at a mirror | | Each as expected. No public route lists instructions, so the browser remembers its own. |
| Back lost Verify's files; a double click showed an error; "Effective 0"; a key of 64 hex digits; stacked accents | | Each as expected |

Checking only the mirror's report would need no block, but would miss a replaying node. The head's check runs before the page's own reads, so that they reflect it.

**Cost.** One request for `/v1/health` per update. A visible tab makes an idle ledger add a block every 15 s, as the pages of keys did before.

**Tests.** `stale-answers.test.js` and `board.test.js`. The clipping of accents is checked by its style, not by pixels. Signing over HTTPS or under a path prefix, and pruned or upgraded ledgers, still have no test in a browser.
