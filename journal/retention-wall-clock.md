# A clock that was ahead shortened the retention

Found by reading, during the fixes for wrong clocks.

**Symptom.** A forward step of one node's clock would delete history within its retention period. Only a unit test showed it.

**Cause.** The cutoff came from the wall clock alone.

**Fix.** It comes from the earlier of the wall clock and the latest block's time.

**Test.** `StorageMaintenanceTest.aWallClockThatIsAheadShortensNoRetention`, which failed with the wall clock as the cutoff.

**Cost.** An idle ledger keeps one period before its last block.
