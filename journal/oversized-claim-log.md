# A claim log that outgrew the heap stopped every start

Suspected by an independent model-run test of restarts. The log grows without limit while each process runs for less than the retention period, and in
`2ccc73b2` [during a long recovery](recovering-node-never-prunes.md).

**Symptom.** A real node's log was repeated to 600 MB. The node of `2ccc73b2` exited with `OutOfMemoryError` 5 s after its start.

**Cause.** A start read and decoded the whole log before it could end a generation.

**Fix.** It reads the files in pages, keeps all evidence, cursors and pending claims, and keeps the newest 64 MiB of the rest. On the same file the node
was ready after 7 s.

**Tests.** `OversizedClaimLogTest` and `ClaimFilesTest.opensAFileThatExceedsTheLargestArray` failed before the fix.

**Cost.** A restart forgets a signature that is no evidence yet and has 64 MiB of claims after it, and logs that. The log of that node was 1.5 MB for one
generation; its size at 600 nodes was not measured. The files still grow in a crash loop, until a process runs for two periods.

## The block log

It was suspected too, and was only read. A start loads the blocks that the last process also held in memory, plus the committed ones that were not yet pruned,
normally of one window, and eight reusable files. [The rule for stalls](stalled-views.md) bounds the first kind. A log that a stall filled under an earlier
release needs a higher `-Xmx` until the next commit. None of its blocks may be dropped, since a notarization can depend on this copy.

A second model-run review confirmed from the code that a start needs little more than the last process did: it reads one file at a time, and the reusable files
normally have 4 MB each. The rule for stalls bounds windows and not bytes, though. Nine windows of unnotarized blocks hold about 144 MiB, but notarized blocks
are exempt from a window's budget, and nine windows of 32 full ones hold 1,152 MiB.
