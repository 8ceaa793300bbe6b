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
at 30,000 entries. So the target of 60 B holds only for full blocks. Compressing the index's lowest level is untried.
