# A failed page repair left its temporary file

**Found by** a model-run review of storage.

**Symptom.** After a failed repair, `last-page.repair.tmp` kept up to the size of the log on a disk that could be full. Shown on the files, not on a running node.

**Cause.** `LastPage` deleted the file only after a successful scan.

**Fix.** It deletes the file on every path.

**Test.** `LastPageTest`, seen failing without the fix.
