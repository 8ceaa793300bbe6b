# A damaged `choices/CURRENT` stopped every start

**Found by** a model-run test that damaged each file of a data directory. The start failed with "Nul character not allowed" or "Input length = 1", and named no file.

**Cause.** The check for a missing manifest decoded the file as UTF-8 and resolved it as a path, before RocksDB could report the corruption.

**Fix.** Any content but a manifest's name counts as a missing manifest, so the store is set aside like any corrupt one. Asking RocksDB first would have fixed only this caller. It costs nothing.

**Test.** Both cases of `RocksChoiceStoreTest` fail without the fix.
