# Missed deadlines and high memory after a pause (not reproduced)

**Found by** a run on 600 machines at `ffd45845`: after three heavy nodes paused under delayed webhook answers, 77 of 150,000 proposals failed, and memory reached 963 MB.

**Attempt.** An independent model-run test repeated it on one shared machine at `56198d63`, with `bench --votes delayed` and a pause of 30 s. Each row is one run.

| Nodes | Rate per second | Fault | Failed / offered | Peak resident MB |
| --- | --- | --- | --- | --- |
| 64 | 30 | Pause | 0 / 1,695 | 487 |
| 64 | 30 | Pause and weight change | 0 / 2,619 | 514 |
| 64 | 200 | Pause | 44 / 15,919 | 413 |
| 64 | 200 | None | 1,900 / 16,018 | 456 |
| 16 | 2,000 | Pause | 0 / 139,489 | 650 |
| 16 | 9,000 | Overload | 21,224 / 180,637, all refused as `overloaded` | 690 |
| 16 | 1,000 | None, after the overload | 0 / 20,229 | 691 |

The live heap peaked at 306 MB of 1 GB. The overload ended about 30 s after its load. Resident memory stayed near its peak.

**Result.** Neither shown nor refuted. Each of the 64 nodes had 0.10 to 0.17 core, and the run without a pause had the least.
