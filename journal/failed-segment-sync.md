# The fix for a failed sync had no test

Listed by an independent model-run review. No bug was found.

`WriteQueueTest.failsEverySyncAfterAFailedSync` makes the sync of the directory fail, removes the cause, and requires the next sync to fail too. It failed
when `SegmentLog` did not store the failure. No test makes the kernel drop dirty pages, or cuts the power during a `backup`, which now
[publishes only synced files](interrupted-backup.md).
