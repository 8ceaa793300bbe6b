# The archive tier

A full node stores 590 B of segments and 55 B of index per entry at the peak.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Format | Its own; that of a backup | A backup's, so `audit` and `restore` read it. A backup rewrites its last segment, so a marker object keeps it out of a tier. |
| Trust | Frame checksums; hash links; local hashes | A checksum stops no forgery, and links need the later blocks. One SHA-256 per 256 KiB is 8 KB a segment, and a receipt needs a few ranges. |
| Never delaying a vote | Audit each reader; mark the threads that may wait | Consensus serves blocks on the workers that verify signatures, and the policy reads history. So waiting is opt-in. Other threads fail at once and start a fetch, so a peer's retry succeeds. |
| A missing object | Damage; an outage | Damage starts a repair from peers, which an unmounted directory must not. The marker tells them apart. |
| An object without a reference | Overwrite; adopt | It may be another node's only copy. It is adopted if its blocks are equal, which also covers a kill after an upload, and a restore. |
| A lost index | Rebuild from the archive; checkpoint and backfill | A rebuild would make the start wait hours for the bucket. |
| Client | AWS SDK with `HttpURLConnection` | Profiles, proxies and instance metadata can be switched off. It adds 9 MB to the jar and 0.65 MB to the jar's directory, which every process holds. No other was tried. |

## Measurements

`bin/measure-mirror archive`, with `rclone serve s3` on loopback and three busy cores. A real bucket adds a round trip for each of a receipt's ranges. No other server was tried.

| | 2 million entries | 20 million |
| --- | --- | --- |
| Archived receipt: p50; p99; max of 200, ms | 16; 52; 56 | 18; 53; 94 |
| Index without the map of values, B per entry | 57 | 55 |
| References | Not measured | 2 MB |
| The map of values of 100,000 keys, MB | 129 | 285 |
| Audit of the data directory through the bucket, after 12 kills of the process | Valid | Valid |

The kills came up to 3 s after a transfer had begun. The first attempt killed at fixed delays after the start, and archived nothing: rclone refused the key pair `id,secret`.

Of the 55 B, the proposal IDs take 39, search tags and postings 13, and Merkle nodes 3. With one proposal per block, the rows per block dominate: 161 B of index and 96 B of header log,
at 30,000 entries.

## Compression

The index's compactions now write ZSTD; its flushes stay uncompressed, so recent rows cost nothing more. Bytes per entry after a full compaction, without the map of values:

| Proposals per block; entries | Index: none | LZ4 | ZSTD (chosen) | Header log | ZSTD and header log |
| --- | --- | --- | --- | --- | --- |
| 240; 2 million | 55.1 | 41.2 | 35.7 | Below 0.5 | 36 |
| 24; 1 million | 59.7 | 42.9 | 37.3 | 4.5 | 42 |
| 6; 300,000 | 74.3 | 50.4 | 42.4 | 17.9 | 60 |
| 1; 60,000 | 158.7 | 88.8 | 63.7 | 107.3 | 171 |

A full compaction of 20 million entries took 21.0 s with LZ4 and 21.6 s with ZSTD, and pages were no slower with either. The state is not compressed, because execution reads it.
A small index is uncompressed until it has ten files. A mirror's whole `index/` after a copy of 20 million entries fell from 1,420 to 1,046 MiB, or 55 B per entry with the values and the query indexes. A node's is a subset of that.

The target of 60 B thus holds from six proposals per block, and is missed below. 200 million entries a year are 6 a second, so a ledger without bursts has about one proposal per block, and further blocks for its ballots.
It would keep 34 GB a year or more. The header log's two hashes per block are most of that. Deriving its low levels from the archived headers, as for the entries' tree, would change the state's rows and the checkpoints, and is untried.

A second run of `bin/measure-mirror archive`, on eight busy cores, gave archived receipts in 24; 49; 75 ms at 20 million, and in 33; 128; 259 ms at 2 million while the other run uploaded. Both audits were valid after 12 kills.
