# Manual votes waited for another database's compaction

**Found by** a model-run test that suspended the compaction thread, in place of a long compaction of the index. The 37th manual vote got 503.

**Cause.** Each acknowledged write flushes one file, and RocksDB stops writes at 36 files of level 0. All databases of a process shared one compaction thread. Holds, instructions and the signer's choices had the same fault.

| Option | Result |
| --- | --- |
| A higher limit of files | Holds add two files a second, and an index compaction can take minutes |
| An `Env` per database | The Java binding has none with its own threads |
| **One compaction thread per open database** | Chosen. A database runs one compaction at a time, so it always finds a free thread. |

**Cost.** Up to five more threads, which are idle and have the lowest priority.

**Test.** `SharedCompactionTest`, which blocks a real compaction in an event listener. On real nodes, with the thread suspended during a compaction, 0.4.0 refused vote 37, and the fix accepted all 50.

The first test suspends an idle thread, and still fails, at vote 1, 2 or 8. In the last case the write waited in `flush` with 8 files, when RocksDB first schedules a compaction. An independent model-run check found the flush thread in
`pthread_cond_signal`, where glibc 2.36 waits for the suspended waiter. A compacting thread does not wait on that variable, so that test shows no fault of the product.
