# Results of the cost model

These runs used rules version 3 and the leader rotation of that time. They were not repeated for release 0.4.0.

## Worst Byzantine strategy

```sh
bin/simulate latency weights-64.csv --direct-send-limit 0 --block-interval-ms 70 \
  --rate 6 --duration-ms 170000 --runs 10 --faulty-percent 33 --behavior DELAYING_LEADER
```

Each faulty leader sends heartbeats, and a block whose parent it withholds, until its [window's limit](../docs/internals/leaders.md#the-window). A run of them also raises the timeout.
Faulty nodes cast no ballot meanwhile.

These are pooled runs of the [cost model](#cost-model), with relays. Cells are the p50 and the p99, whose targets are 3 s and 10 s. **The peak misses both**, because
the backlog of a faulty window takes most of the next honest one.

The runs used rules version 3.

| Load | Nodes | Runs | Windows | Commit | 9% faulty | 33% faulty |
| --- | --- | --- | --- | --- | --- | --- |
| 6/s | The reference table of 64 | 10 of 170 s | About 1,000 | `b01b1539` | 171 ms; 2.2 s | 189 ms; 5.8 s |
| 6/s | That of 600, with 45 ms blocks | 2 of 90 s | About 110 | `954ae848` | 178 ms; 2.1 s | 194 ms; 4.7 s |
| 3,000/s | 13 with 7 to 9% each, and 45 ms blocks | 55 of 30 s | Over 1,000 | `22d88eef` | 216 ms; 4.0 s | 604 ms; 13.8 s |

In the last cell, 0.5% of the proposals were refused or had no outcome 10 s after their run. All others were decided.

## Cost model

`bin/simulate latency` gives each node one core and offers Poisson load: 70%, 20% and 10% at the thresholds 67,
75 and 80, with a few nodes receiving most of it. Latency runs from submission to a node until that node
holds the outcome under a head. Options set the rate, the vote pattern and each replica setting. `--runs` pools several seeds, `--fault` slows, throttles or pauses honest
nodes or adds a flood, and `--faulty-percent` with `--behavior` adds Byzantine ones. A run of
600 nodes needs about 16 GB of heap and three minutes, and more with delayed votes.

`--votes delayed` answers through modelled webhooks: after a lognormal time with a median of 100 ms, no with probability
0.05, and never for 5% of the weight. Of the proposals, 30% get each member's answer 1 to 5 s later, 5% hinge on one light
node, and 3% expire after 10 s. Latency then counts from the deciding answer, for answers after the first 5 s.
`--backlog N` adds proposals that nobody answers, and `--change-epoch` a weight change.

| Cost | Value | Source |
| --- | --- | --- |
| Round trips between three regions; inside one | 30, 50, 70 ms; 1 ms; plus up to 1 ms of jitter each way | The reference network |
| BLS sign; verify; add a key; add a signature | 0.21 ms; 1.4 ms; 2 us; 1.4 us | Microbenchmarks |
| Each further message in one BLS check | 0.6 ms | A measured 0.43 ms, and an assumed rest for the random factors |
| Ed25519 sign; verify | 11 us; 43 us | Microbenchmarks |
| Send; receive; per byte at each end | 35 us; 20 us; 5 ns | Fitted to a TCP fan-out benchmark |
| Execute and store a proposal; apply a ballot record to one | 30 us; 10 ns | Assumed |
| Sync | 1 to 3 ms | Assumed |

With the default settings, the reference table of 600 nodes and 3,000 proposals/s for 3 s (seed 1, at `0f16680f`, under rules version 3):

| `--votes` | p50 | p99 | Busiest core |
| --- | --- | --- | --- |
| `unanimous` | 233 ms | 284 ms | 52% |
| `blocs` | 332 ms | 447 ms | 73% |
| `independent` | 325 ms | 433 ms | 76% |

The model has no garbage collection, JIT warm-up, HTTP, receipts, link capacity or TCP slow start. It has not predicted machines, where the leader is the limit at 600 nodes, so its figures
are not measurements of the product.
