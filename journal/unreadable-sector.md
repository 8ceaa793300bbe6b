# An unreadable sector was never repaired

Found by an independent model-run test of storage.

**Symptom.** A block that failed with EIO stayed unavailable, or prevented every start.

**Cause.** The scan of a segment propagated the exception.

**Fix.** The scan and the orphan copy treat an unreadable page as damaged. A failed repair does not stop the others.

**Test.** `UnreadablePageTest`. It needs a constructor of the fix, and was not run without it.

**Cost.** None measured.

`DurableLogTest` has since replaced `UnreadablePageTest`; see [the padded log](append-log.md).
