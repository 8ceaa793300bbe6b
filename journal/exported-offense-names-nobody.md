# An exported changed choice verified without naming its offender

**Found by** an independent model-run test of clients. `evidence verify` printed the same for that export as for a page with one decision, and
`evidence submit` refused the file.

**Cause.** [A changed choice](changed-choice-offense.md) is exported as a page of one entry, and the readers of pages only counted entries.

**Fix.** Both verifiers print `offenders` and `offenses` for a page, and the Verify page shows them. `evidence submit` reads a page of one entry.
The Verify page also no longer calls the bare evidence of two choices a head.

**Tests.** `VerifyCommandTest.namesTheOffendersOfAPage`, `FaultyNodeTest.submitsEvidenceThatWasExportedWithItsEntry` and a case of `verifier-js/test/command.test.js`
failed without the fix. The case in `explorer.test.js` was run only with it.

**Cost.** None.
