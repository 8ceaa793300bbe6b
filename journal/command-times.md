# Times of commands and routes in release 0.1.0

These stood in the guides. They were taken on a busy machine and before rules version 2, so they show orders of magnitude only.

## Member commands

Whole-process times of single runs. The command and five nodes shared three cores of a busy 32-core AMD EPYC VM.

| Command | Small input | Large input |
| --- | --- | --- |
| `head`, `status`, `value`, `history`, `receipt`, `tally`, `withdraw`, `evidence` | 0.6 to 0.9 s | |
| `propose` | One proposal: 1.1 s | 20,000 rows, every receipt verified: 11 s |
| `propose --file` with `--receipt-dir` / `--dry-run` / `--no-wait` | | 2,000 rows: 2.5 / 3.2 / 5.9 s |
| `sign` / `submit` | | 20,000 rows: 2.1 / 14 s |
| `list` / `watch` | 0.7 / 1.0 s | 20,000 entries: 3.3 / 3.0 s |

`--dry-run` and `--no-wait` send one HTTP request per row; the other forms use the proposal stream.

## `cirrane verify`

Whole-process times of `cirrane verify`, over seven runs on three cores of a busy 32-core AMD EPYC VM. The first run
after an installation also creates a [startup cache](../docs/operators/installation.md#the-launcher).

| Receipt | Nodes | Median | Range |
| --- | --- | --- | --- |
| Of epoch 2 | 5 | 0.48 s | 0.39 to 0.51 s |
| With aggregated ballots | 600 | 0.56 s | 0.51 to 0.63 s |
| With 600 distinct sheets | 600 | 0.79 s | 0.73 to 0.85 s |
| The same on two cores | 600 | 0.85 s | 0.74 to 0.93 s |
| Of epoch 100, from the genesis | 600 | 1.48 s | 1.27 to 1.56 s |
| The same with `--trusted-head` and `--snapshot` | 600 | 0.55 s | 0.49 to 0.60 s |

## HTTP routes

Medians of seven `curl -w '%{time_total}'` requests to a six-node loopback devnet with 60,000 entries, on a 32-core AMD EPYC VM
that other work overloaded. [benchmarking.md](../docs/internals/benchmarking.md) covers the proposal stream.

| Request | Time | Size |
| --- | --- | --- |
| Diagnostics, a receipt, a proof, one entry | 2.5 to 3.2 ms | 0.4 to 5 KB |
| Head, value, tally, current epoch, status, a filter that matches nothing | 4.5 to 7.8 ms | Up to 6 KB |
| Blocks | 5.6 ms | 2.2 MB |
| 1,000 consecutive entries | 13 ms | 1.2 MB |
| 1,000 entries of one member, for which the node decodes every block that holds one | 85 ms | 1.4 MB |

## The JavaScript verifier

Times for 600 nodes, on three cores of a busy 32-core AMD EPYC VM. Ranges cover three runs.

| Receipt | `node verifier-js/bin/verify.js`, whole process | Verify page, Chromium |
| --- | --- | --- |
| With aggregated ballots (4 KB) | 1.2 to 1.5 s | 0.6 to 0.8 s |
| With 600 distinct sheets (306 KB) | 3.0 to 3.5 s | 1.3 s |
| Of epoch 100 (145 KB) | 9.3 to 9.8 s | 4.3 to 4.8 s |
