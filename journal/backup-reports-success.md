# A backup that could not be restored was reported as complete

Found by an independent model-run test of storage.

**Symptom.** `backup` exited with 0 for a backup with a lost file, a flipped bit or another chain. `extract --cache-dir` proved blocks that its source lacked.

**Cause.** Only the parent hash of a copied block compared source and target, and older files were never read.

**Fix.** Both read the existing blocks with their checksums and hash links. Without a copied block, `backup` compares the last block of the source.

**Test.** `backupRefusesADamagedOrMissingOlderFile`, `extractRefusesASourceThatEndsBeforeItsCache` and `backupRefusesAShorterSourceOfAnotherChain` failed before the fix.

**Cost.** Each run reads the whole backup. Damage is reported, not repaired.
