# A torn page that failed its reads was not repaired

**Found by** an independent model-run test of the fix for [the torn block page](torn-block-page.md).

**Symptom.** Four real nodes were killed. On each, one page of the next append then failed with EIO, which is how a disk reports a torn sector.

| File | Result |
| --- | --- |
| The newest segment | The nodes were ready, but none served the last confirmed decision. |
| The block log, the signing journal or `claims/current` | All exited with `cirrane: Input/output error`, which names no file. |

**Cause.** `LastPage` skipped a file with any unreadable page. The other logs stopped at the first failed read. `ErrorReporter` dropped the message of an `UncheckedIOException`.

**Fix.** `UnreadablePages` reads such a page as `0xff` bytes, so the repair of a scrambled page applies. Zeros would look like the end of a journal, and hide a rollback.
A start replaces the file, since a write to a part of that page would fail too. It does so [only for pages that an append can have torn](read-error-drops-records.md), or keeps the original.
A journal that the copy cannot repair stays unchanged, and the node stops with its name.

**Cost.** A start reads the block log and the claims once more. A repair needs free space for a copy of the file.

**Tests.** `ErrorReporterTest`, and `UnreadableTornPageTest`, which injects EIO into a second JVM. All were seen failing without the fix, except the case in which a journal must stay unchanged.
With the fix, each four-node case served the decision and passed another. The errors came from a preloaded library, not from a device.

**Since replaced.** The [padded log](append-log.md) removes this cause from the journal, the block log and the claims. `DurableLogTest` and `LegacyLogTest` replace the tests of those logs.
