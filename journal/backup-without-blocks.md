# `backup` succeeded without a block

**Found by** an independent model-run test of storage.

**Symptom.** A new backup of a node whose `segments/` was empty exited with 0 and `block_count: 0`, although its index had entries.

**Cause.** Only a backup with blocks was compared with its source. `backup` reads no index, so lost files looked like a new ledger.

**Fix.** A backup that ends without a block exits with 1.

**Cost.** So does the backup of a ledger that has no final block yet.

**Test.** `StorageCommandsTest.aNewBackupRefusesASourceWithoutBlocks`, seen failing without the fix.
