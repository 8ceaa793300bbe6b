# A lost index manifest prevented every start

Found by an independent model-run test of storage.

**Symptom.** The node exited with 3 at each start.

**Cause.** RocksDB reports it as an I/O error, and only corruption caused a rebuild.

**Fix.** A missing manifest causes a rebuild too.

**Test.** `rebuildsAnIndexWithoutItsManifest` failed before the fix.

**Cost.** None.
