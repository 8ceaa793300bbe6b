# Performance of release 0.1.0

The target is a p99 of 1 s from submission to verified receipt, at 3,000 decisions/s on 600 one-core nodes, and the goal
is 500 ms. The p99 is 584 ms with unanimous votes and 973 ms when all nodes vote differently. The target is missed for
the 80% threshold under independent votes (1,017 ms), and while the heaviest nodes fail (1,144 ms).

Apart from those of the cost model, all figures are measured, with TLS, fsync and all signature checks on, every receipt verified, and no wrong
outcome. [Simulation](../docs/internals/simulation.md) has the cost model's estimates.

## 600 nodes

Each row is one run, and every proposal got a receipt. Latencies are in milliseconds.

| Votes | Offered | Duration | p50 | p99 | p99 at 67% / 75% / 80% | Ballots/s |
| --- | --- | --- | --- | --- | --- | --- |
| Unanimous | 3,000/s | 300 s | 434 | 584 | 581 / 588 / 592 | 1.80 million |
| Blocs | 3,000/s | 300 s | 453 | 670 | 666 / 679 / 681 | 1.80 million |
| Independent | 3,000/s | 300 s | 595 | 973 | 961 / 993 / 1,017 | 1.80 million |
| Unanimous, after 60 s of idling | 3,000/s | 20 s | 415 | 527 | 526 / 530 / 534 | 1.78 million |
| Unanimous | 4,000/s | 20 s | 454 | 576 | 572 / 581 / 591 | 2.38 million |
| Unanimous | 5,000/s | 20 s | 501 | 728 | 717 / 747 / 748 | 3.00 million |
| Unanimous | 6,000/s | 15 s | 669 | 990 | 989 / 998 / 985 | 3.59 million |
| Unanimous, 1,000 nodes of weight 90 to 110 | 3,000/s | 60 s | 573 | 753 | 749 / 758 / 768 | 3.00 million |

In the 300 s runs, as median node / worst node:

| Measure | Unanimous | Blocs | Independent | Required | Goal |
| --- | --- | --- | --- | --- | --- |
| Worst lag behind the newest commit, ms | 416 | 344 | 442 | 2,000 | 500 |
| Resident memory, MB | 368 / 466 | 430 / **518** | 411 / 433 | 512 | 256 |
| CPU, cores | 0.49 / 0.66 | 0.56 / 0.72 | 0.65 / 0.84 | 1 | |
| Sent to peers, Mbit/s | 6.5 / 62 | 6.6 / 61 | 8.6 / **124** | 100 | |
| Head read at 10/s, p99 in ms | 181 | | | 1,000 | 300 |

A relay sends 240 Mbit/s or more during its window of about 3 s.

### Faults and overload

![Latency in two steady runs, two fault runs and the overload run](latency-0.1.0.svg)

These runs offered 3,000/s with unanimous votes, and every one of those proposals was decided. The latencies leave out
80% proposals while only 78% of the weight ran. The required longest gap between receipts is 2 s, and the goal 750 ms.

| Run | Event | Longest gap | p99 per second | p99 of the run |
| --- | --- | --- | --- | --- |
| 95 s | The three heaviest nodes (22%) pause for 30 s | 686 ms | 0.5 to 1.4 s | 1,144 ms |
| | They resume, and catch up in 10 to 13 s | 416 ms | 0.6 to 1.6 s; 6.3 s in one second | |
| | The leader is killed | 820 ms | Up to 1.4 s | |
| 32 s | An epoch change with about 2,900 open proposals, while those three nodes are paused | 1,711 ms | Up to 2.5 s | 2,264 ms |

Under a further 12,000/s for 10 s, the network decided about 5,000/s and refused or timed out the rest. Memory reached
514 MB. The base load's clients retried for up to 15 s, and their p99 was back under 1 s 7 s after the overload.

### Bottleneck

Six wide-area hops and two waits for a block bound this design: the cost model, which has no garbage collection, TLS or
clients, gives a p99 of 360 ms for unanimous votes and 540 ms for independent ones.
At 3,000/s every node spends about 17% of its core on member signatures,
and independent votes add about 20% for 600 sheets every 170 ms. Checking such a block takes 80 ms, and the nodes with
the busiest clients then miss votes. Member signatures also limit the rate to about 6,000/s.
[leader-load.md](leader-load.md) has the profiles and each change's gain.

### Method

76 virtual machines with 8 AMD EPYC vCPUs each (126 for 1,000 nodes) ran 7 or 8 nodes, each pinned to one vCPU. Six
machines with 4 vCPUs ran the generators. In the unanimous run they used at most 0.65 core, with a p99 scheduling delay of
at most 5 ms. The weights have a heaviest node of 9% and a top 20 of 45%. Round trips between the three regions were 30,
50 and 70 ms. Traffic went through user-space tunnels on the same vCPUs, with an MTU of 60,000, CUBIC and
`tcp_slow_start_after_idle=0`. Nodes ran commit `af3457b` with default settings, and had at least 50 s of load first,
since a cold JVM cannot sustain the peak.

All runs shared one cluster, and clusters differ. On five others, 15 to 30 s runs of the preceding commits gave a p99 of
0.6 to 2.5 s for unanimous votes, 0.7 to 5.5 s for blocs, and from 0.9 s to timeouts for independent votes. The worst
had several machines on which nodes could not keep up.

```sh
cirrane devnet layout --dir net --weights cooperative-600.csv --hosts hosts.csv
# On each host:
cirrane devnet start --dir net --host HOST --state-dir /var/tmp/cirrane --initialize --pin-cores all
# On two generators per region, first for 20 s at --rate 1000, then:
cirrane bench --dir net --region REGION --shard-count 2 --shard-index INDEX --start-at TIME --seed SEED \
  --rate 3000 --votes unanimous --warmup 30s --duration 300s --head-reads 10 --record REGION-INDEX.gz
cirrane bench-merge *.gz --output run.json
```

## 64 nodes on one machine

The required p99 of 250 ms at 3,000/s is not met. The machine is out of CPU: every node checks every member signature,
and the signature workers and compilers take 14 of the 32 vCPUs.

Nodes and generator shared an otherwise idle 32-vCPU AMD EPYC virtual machine. The commits alternated, three runs each,
with steps of 8 to 15 s. No outcome was wrong. Latencies are in milliseconds.

| Offered load | Baseline `f950213` | `af3457b` |
| --- | --- | --- |
| 1,500/s, unanimous | p99 2,462; infinite in two runs | p99 416, 544, 556 |
| 3,000/s, unanimous | Decides 1,285 to 1,405/s | p50 414 to 514; p99 670, 750, 780 |
| 3,000/s, blocs | Decides 1,241 to 1,827/s | p50 448 to 549; p99 699, 740, 911 |
| 3,000/s, independent | Decides 1,635 to 2,062/s | p50 578 to 602; p99 1,442, 3,638, 3,854; up to 8 proposals without a receipt in 5 s |
| 3,800/s, unanimous | | Decides 3,221 to 3,738/s |
| 6,000/s, 100 proposals per signature | Decides 2,554 to 2,609/s | p99 437, 473, 659 |
| 8,500/s, 100 proposals per signature | | Decides 6,828 to 8,738/s; sustained in one run |

With a longer warm-up and its default options, the baseline decided 1,734 to 2,083/s of a unanimous 3,000/s. `af3457b`
ran with the options below, which suit shared cores, and the baseline with only the first.
[baseline.md](baseline.md) has the steps.

```sh
cirrane devnet up --dir net --weights cooperative-64.csv --java-option=-XX:ActiveProcessorCount=1 \
  --java-option=-XX:ThreadPriorityPolicy=0 --set replica.vote_routing=leader --set replica.direct_send_limit=64
# After 40 s at 500 to 1,500/s:
cirrane bench --dir net --rate 3000 --warmup 3s --duration 15s --timeout 5s --votes PATTERN
```

## Peers

The required twofold rate of BFT-SMaRt is not met. Each system ran 64 replicas and its clients on the same 16 vCPUs of
an AMD EPYC virtual machine, in turn. Rates are per second.

| System | Run 1 | Run 2 | Run 3 | Cirrane's ratio |
| --- | --- | --- | --- | --- |
| Cirrane `af3457b`, one signature per proposal, 1,800/s offered | 1,413 | 1,790 | 1,682 | |
| BFT-SMaRt `681cec8c`, signed requests, native P-256 | 1,684 | 1,953 | 1,767 | 0.84 to 0.95 |
| Cirrane, 100 proposals per signature, 3,400/s offered | 2,944 | 3,542 | 3,550 | |
| libhotstuff `34aa507`, unsigned requests | 11,591 | 10,910 | 9,997 | 0.25 to 0.36 |

Other work shared some of the cores during run 1 and Cirrane's part of run 2. Cirrane's 1,790, 3,542 and 3,550 are
lower bounds, since it kept up with the offered load. In its other three figures, 0.4 to 11% of the proposals failed.

Only Cirrane syncs to disk, records ballots, maintains a key-value state and returns verifiable receipts. libhotstuff
orders only hashes. [peer-comparison.md](peer-comparison.md) has the settings and patches.

## Not measured

The baseline at 600 nodes, an MTU of 1,500, faults under independent votes, and 6,000/s for longer than 15 s.
