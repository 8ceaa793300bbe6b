# Measurements of single components

The manual had these figures in eight pages, from different commits and from loaded machines, mostly without a label. A reader could not
tell which still held. The manual now has [one page](../docs/reference/performance.md) of timings, and this file keeps the earlier
measurements whole. All are of release 0.2.0 or earlier, except those of execution and commit, which followed the packed batches.

## Signatures

Thread CPU time on one core of a shared AMD EPYC virtual machine, as the medians of two runs of
`bin/test -pl crypto -Dtest=CryptoBenchmark`. Other load on the machine explains the spread.

| Operation | Cost |
| --- | --- |
| Ed25519 sign | 10 to 11 us |
| Ed25519 verify | 49 to 50 us |
| Ed25519 key check, once per key (8,192 keys are cached) | 79 to 105 us |
| BLS sign | 0.19 to 0.23 ms |
| BLS proof of possession check | 1.1 to 1.3 ms |
| BLS aggregate, 84 / 600 signatures | 0.07 to 0.12 ms / 0.54 to 0.55 ms |
| BLS verify, 84 / 600 keys | 1.1 to 1.7 ms / 1.4 to 2.3 ms |

## Peer transport

CPU time of the replica thread, kernel included, with 599 peers on loopback. The ranges are the
medians of two or three runs of `bin/test -pl node -am -Dtest=TransportBenchmark` on a loaded 32-core AMD EPYC
virtual machine. The last column is one run of bare system calls, without TLS, polling or wake-ups.

| Operation | Transport | Plain TCP |
| --- | --- | --- |
| Send 200 B to 599 peers | 11 to 17 ms | 6.4 ms |
| Receive 200 B from 599 peers | 13 to 14 ms | 6.2 ms |
| Send 200 KB to 24 peers | 3.4 to 5.3 ms | 0.9 ms |
| Receive 200 KB | 0.14 to 0.18 ms | 0.04 ms |
| Accept 599 connections in a cold JVM | 2.4 to 2.7 s | |

## Execution and commit

`ReplayBenchmark` replays a follower of 600 nodes at 3,000 proposals and 20 blocks a second, on real storage and without signature
checks. The table gives microseconds of CPU per proposal: the median of three runs on one core of an idle AMD EPYC machine, with
the node's JVM options.

| [Vote pattern](../docs/internals/benchmarking.md) | Decode | Hash ballot sets | Execute | Commit | RocksDB | Garbage collection | Allocated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `unanimous` | 1.2 | 0.1 | 6.8 | 4.7 | 4.1 | 0.8 | 5.8 KB |
| `independent` | 1.6 | 1.7 | 9.6 | 5.2 | 4.7 | 1.6 | 10.5 KB |
| `delayed`, with 100,000 more open proposals | 4.2 | 14.9 | 27.2 | 9.4 | 9.2 | 4.5 | 20.4 KB |

```sh
mkdir -p /tmp/chains
bin/test -pl node -am -Dtest=ReplayBenchmark -Dsurefire.failIfNoSpecifiedTests=false -Dcirrane.chains=/tmp/chains
```

The directory keeps the blocks, 600 MB. A build that replays those of another build has the same state hashes. `-Dcirrane.leader=true`
builds each block instead of executing it.

`BacklogBenchmark` opens a backlog of 990,000 proposals. An epoch change then adds 1 KB to the block log.

## The separate signer

| Two votes and one journal sync | p50 | p99 |
| --- | --- | --- |
| In the node process | 0.72 to 0.74 ms | 1.2 to 1.4 ms |
| Separate signer on loopback | 0.97 to 1.13 ms | 1.9 to 2.3 ms |

These are three alternating runs of `bin/test -pl node -am -Dtest=SignerBenchmark`, which runs both
ends in one JVM, on a shared AMD EPYC virtual machine. A commit waits for three consecutive signing
steps, each of which adds the round trip to the signer.

## Resident memory of one node

| Four-node network, one node's peak RSS | 3 peers | 599 peers, 596 of them silent |
| --- | --- | --- |
| Idle | 185 MB | 218 MB |
| `cirrane bench --rate 3000` | 301 MB | 374 MB; 1% of the requests got no receipt within 10 s |

These are single runs of 50 s with `-XX:ActiveProcessorCount=1` on a heavily loaded AMD EPYC virtual machine.
About 79 MB of each figure is mapped files, which the nodes on one machine share.

## Fault runs under rules version 1

The results below are of rules version 1.

**One machine.** At commit `af3457b`, all 18 scenarios passed with `--seed 23`: 451,984 proposals, 23,135 head reads
and no violation. They ran two at a time on 11 cores of a shared AMD EPYC VM.

| Scenario | Measured |
| --- | --- |
| `weight_change` | 2,695 proposals were open at the boundary |
| `heaviest_paused` | The 67% and 75% types passed in every 5 s. The run's longest gap between receipts was 1.1 s |
| `double_signer` | Ten offenses were each in the ledger within 1.6 s |
| `kill_all` | The longest gap between receipts was 5.8 s, restart included |

**13 machines.** 214 nodes ran on twelve 8-core VMs in three regions, with round trips of 30, 50 and 70 ms. The heaviest
node held 9% of the weight and the top 20 held 45%. Another VM ran two double signers and `record` with
`--duration 20m --rate 200 --read-rate 60 --weight-change-interval 40s --offense-interval 15s`.

At commit `00a18a9`, `check` found no violation in 244,357 submissions and 29 epochs, and all nodes served the head at the
end. All 122 offenses were proved, after a median of 0.8 s. Three took 13 to 33 s, each across a power cut or a partition
of one region. The longest gap between receipts was 44 s, across two consecutive power cuts. Each fault below was injected.

| Fault | Extent; a machine holds 7% to 14% of the weight |
| --- | --- |
| Power cut, dropping unsynced writes | One machine; one region; all machines three times, once 25 s after a wipe and once during the recovery from that |
| Pause; SIGKILL | The leader, one machine and one region, for 20 to 30 s; the leader and one machine |
| Wipe; rollback by 105 to 140 s | Two machines each, one at a time |
| Partition | Into halves for 35 s; one region for 25 s; two machines one way for 20 s, in each direction |
| Full disk (`ENOSPC`) | Two machines for 25 s each. Their nodes stopped, named the cause, and were started again |
| Slow disk; slow link | Two disks at 50 operations a second for 25 and 35 s; 5% loss and 100 ms of delay for 40 s |
| Clock | One machine 3 s ahead for 9 minutes; one 3 minutes ahead and one 2 minutes behind, for 50 s each |

## Soak

A cycle is 270 s at the base rate, a burst of 30 s with bloc votes, and a weight change. 64 nodes shared 8 cores of an
AMD EPYC VM, which limits the rates and sets the latencies. The first two cycles include the JIT warm-up.

| Commit | Minute | RSS in MiB, median / max | File descriptors, max | Base p50 / p99 in ms | Burst p50 / p99 in ms |
| --- | --- | --- | --- | --- | --- |
| `a98c80a` | 5 | 237 / 244 | 89 | 524 / 1,299 | 4,914 / 17,496 |
| | 15 | 247 / 259 | 93 | 248 / 550 | 768 / 1,363 |
| | 31 | 255 / 264 | 97 | 232 / 483 | 544 / 806 |
| | 46 | 259 / 272 | 101 | 217 / 475 | 832 / 1,246 |
| | 61 | 269 / 283 | 99 | 267 / 601 | 784 / 1,198 |
| `af3457b` | 5 | 226 / 237 | 89 | 309 / 868 | 1,524 / 9,291 |
| | 15 | 233 / 238 | 93 | 224 / 614 | 715 / 1,410 |
| | 31 | 241 / 246 | 97 | 227 / 419 | 667 / 1,150 |
| | 51 | 244 / 256 | 103 | 210 / 432 | 682 / 989 |

In the first run, all 75,091 measured proposals got correct receipts. After the warm-up, latency had no trend; the worst
burst p99 was 2.6 s. File descriptors follow the index's table files, which compaction merges and of which at most 256
are open; they peaked at 104. Resident memory was not flat: it rose by about 0.5 MiB a minute. One node's live heap
was 25 MB at minute 47 and 26 MB at minute 61, so the growth is probably in native caches, such as the index's 16 MiB
block cache. In the second run the median rose by 3 MiB in the last 20 minutes, and no proposal failed. Neither
run was long enough to show memory level off.

## Storage

The machine is a 32-core AMD EPYC virtual machine. Ranges are of three runs; other figures are single runs. The ledgers
are validly signed, and built without consensus by `SyntheticLedger`: reference proposals, a block every 80 ms, and each
batch's ballots in the next two blocks. No ledger of 200 million entries was built.

The figures were measured at or before commit 367aa333. They do not reflect the later changes to receipts and the ballot index.

### Whole nodes

Four nodes and `cirrane bench --rate 3000` share 16 otherwise idle cores, over loopback. The two sizes ran side by side,
and swapped cores between runs. Latency covers 30 s after a warm-up of 20 s. The restarts and the wipe are under the same
load, and are timed from the call of `devnet start`. No request failed.

| Measure | 2 million entries | 20 million entries |
| --- | --- | --- |
| Submission to verified receipt, p50 | 68.5 to 70.0 ms | 69.1 to 70.2 ms |
| The same, p99 | 91 to 96 ms | 92 to 95 ms |
| Peak RSS of the median node | 328 to 329 MB | 328 to 329 MB |
| CPU of the median node | 0.80 to 0.83 cores | 0.81 to 0.85 cores |
| After SIGTERM: the API answers; the node votes | 1.9 to 2.1 s; 2.9 to 3.7 s | 1.9 s; 2.8 to 3.6 s |
| After SIGKILL: the API answers; the node votes | 2.6 to 2.9 s; 4.0 to 4.8 s | 2.6 to 3.0 s; 4.0 to 4.2 s |
| A wiped node votes | 11.0 to 11.1 s | 22.4 to 22.5 s |
| Its checkpoint | 136 MB | 257 MB |
| Clients' p99 over the minute of the two restarts and the wipe | 144 to 155 ms | 193 to 202 ms |

When the five processes saturate 4 shared cores, a restarted node votes after 11 to 16 s, on a nearly empty ledger too.

A checkpoint grows with the state, not with the ledger: 20 million entries have written nearly all of the workload's
300,000 keys. It arrives at about 15 MB/s, so a wipe would take over 60 s from about 900,000 keys on (extrapolated).

```sh
bin/large-ledger create /tmp/large 20000000   # 13 GB, about 10 minutes
bin/large-ledger measure /tmp/large           # needs curl and jq
```

### Disk per decision

Bytes beyond the signed proposal, which averages 407 B, with 600 voters and the index included:

| Vote pattern | At 3,000/s | At 6/s | At 6/s, before the file is compacted | At 6/s, synthetic |
| --- | --- | --- | --- | --- |
| Unanimous | 192 | 824 | 1,012 | 872 |
| Blocs | 206 | 1,042 | 1,230 | 1,021 |
| Independent | 517 | 1,265 | 1,453 | 1,495 |

The first and last columns are file sizes of synthetic ledgers. The middle ones count the block records of the real
protocol in the [simulator](../docs/internals/simulation.md#cost-model), which writes 1.52 blocks per decision with 600 nodes in three
regions. They add 20 B of framing per block, and the synthetic ledger's 131 B of index per decision.

A faster network batches less. Four nodes on loopback write 1.80 blocks and 972 B per decision at 6.3/s, with signer sets
of 1 B instead of 75. In 60 idle seconds no file of theirs changed.

```sh
bin/simulate latency cooperative-600.csv --rate 6 --duration-ms 100000 --votes unanimous
bin/storage-benchmark append /tmp/ledger 20000 6 unanimous   # entries, rate in block time, vote pattern
bin/storage-benchmark compact /tmp/ledger
bin/storage-benchmark size /tmp/ledger
```

### Receipts

| Receipt of a random proposal ID against the newest head, page cache evicted first | p50 | p99 |
| --- | --- | --- |
| 2 million entries, 600 voters, in process | 2.2 to 2.6 ms | 7.5 to 8.2 ms |
| 20 million entries, 600 voters, in process | 4.4 to 4.7 ms | 8.7 to 11.3 ms |
| 20 million entries, over HTTP from a new node of an idle four-node network | 8.2 ms | 19.6 ms |

| Receipt after 1,000 epochs, unanimous | JSON | Binary | Parse and verify, p50 |
| --- | --- | --- | --- |
| From the genesis | 1.18 MB | 455 KB | 3.0 s |
| From a trusted head of the same epoch | 5.1 KB | 2.1 KB | 5.3 ms (p99 7.3 ms) |

| Receipts in bundles, on one core | Size per receipt | Decode and verify |
| --- | --- | --- |
| Unanimous, 1 / 16 per bundle | 2.5 KB / 1.5 KB | 91 us / 87 us |
| Independent, 1 / 16 per bundle | 80 KB / 6.7 KB | 364 us / 170 us |

```sh
bin/storage-benchmark receipts /tmp/ledger    # the first run draws the IDs; evict the page cache and repeat it
bin/storage-benchmark epochs /tmp/epochs
bin/storage-benchmark bundles /tmp/ledger 16
```

### Audit

| `cirrane audit --data-dir DIR --genesis DIR/genesis.json`, 600 voters, unanimous, 32 idle cores | Entries per second | Limit |
| --- | --- | --- |
| 8 million entries written at 3,000/s | 124,000 to 140,000 | The one thread that executes blocks; about 12 cores are busy |
| 30,000 entries written at 6.3/s, two runs | 3,300 to 3,500 | Pairing checks, on all cores |

### Cost per decision

`bin/storage-benchmark append-paced DIR 450000 3000 unanimous` on 20 million entries, with storage on one core:

| Measure | Value |
| --- | --- |
| CPU: commit; flush; RocksDB's threads | 5.7 us; 5.1 us; 5.1 us, together 5% of a core at 3,000/s |
| Written, compactions included | 1,291 B |
| Commit of a block of 240 decisions | p50 1.4 ms, p99 9.4 ms |
