# Bytes written per decision

At 7 decisions a second a node may write 100 KB per decision. `/proc/PID/io` showed 858 KB, although its write calls summed to 142 KB.

| Cause | Change |
| --- | --- |
| The zeros that extend a log fill large folios. Each later append of two pages marks a whole folio as dirty, which is what the kernel counts. | The logs use `O_DIRECT`, and fall back to the page cache where the file system refuses it. |
| Each compaction made a new file, so every page was written twice: as zeros, then as an append. | A compaction reuses the file that the previous one replaced, and comes after 2 MiB instead of 16. |

Four nodes, `unanimous` at 7/s, 15 s of one node, one run each. A decision takes two blocks.

| KB per decision | Signing journal | Pending blocks | Held signatures | Segments and index | All |
| --- | --- | --- | --- | --- | --- |
| Before | 545 | 203 | 103 | 8 | 858 |
| After, in the first minute | 55 | 31 | 10 | 7 | 103 |

Half of the 31 KB are the zeros of the block log's first files, which it then reuses.

The first version wrote heap buffers, and leaked 185 MB in two minutes of the peak: JDK 25 drops a cached temporary buffer without freeing it if it is not aligned.
Native memory tracking showed it. Each thread now has one aligned buffer.

`fallocate` in place of the zeros was not built: each sync would then write the file system's journal, which no counter of the process shows.

## Syncs per block

`strace` counted 4.2 and 4.8 in these runs, against a budget of 3: one for the block, 2.5 to 3.2 for the journal, and 0.6 to 0.7 in the background. The journal syncs
the notarize vote, the finalize vote and the ballot apart, since each leaves at another moment, and waiting for the next would add far more latency than a sync does.
The block's sync overlaps the check of its signatures. Sharing it with the notarize vote would need one log for the node and the signer, which can be another process, and was not built.

A file size limit truncates a direct write to an unaligned length, which Linux reports as an invalid argument. The `full_disk` scenario found that. A failed write is now repeated through the page cache, only to get its cause.

On 600 machines at 7/s, the median node wrote 655 KB a second, which is 94 KB per decision, and the worst 1,475.
