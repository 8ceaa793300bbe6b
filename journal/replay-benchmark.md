# One real node among emulated peers

## Problem

The costs that decide the main job grow with the number of voters: thousands of records a second, 600 rows per tally, 599 connections. One machine has the cores for 22 nodes, the simulator
charges neither storage nor the JVM, and a run on 600 machines is too dear to repeat for each change. Earlier emulations of this kind were not kept.

## Design

`bin/replay-benchmark` starts the launcher's own node on one core, with its storage, signer, policy and a real webhook. A second process holds the keys of all other nodes, and has one TLS connection for each.

| Option | Verdict |
| --- | --- |
| Replay recorded traffic | A leader's blocks differ from the recording, so its anchors would be void. Recordings would also age with each message format. |
| Feed the replica inside its process | It leaves out TLS, the collector's settings and the sharing of the core |
| **A second process that reacts** | Chosen. It executes each block on its own ledger, signs records by the load generator's vote patterns, and forms certificates after fixed delays. |

The emulated BLS secrets are consecutive numbers. A certificate then costs one signing, and 600 single signatures 600 point additions.

It leaves out the node's turns as a collector of votes and as a relay of records, clients and receipts, and the network's delays and losses. The emulated voters have one window of unrecorded records, and sign
2,000 to 3,700 records a second under `delayed`, depending on the emulation's own speed. 600 real nodes signed 5,300 to 7,200. So it compares builds, and predicts no cluster's latency.

`ChainBenchmark` takes a directory from `--keep`, and only decodes, executes and commits its chain. Each run then does the same work, and checks that a change leaves every hash as it was. With `--replay` it executes the blocks as a returning node does.

## What went wrong

| Symptom | Cause | Remedy |
| --- | --- | --- |
| The node never cast a timely vote, and SHA-256 took 15 to 25% of its replica thread | It had started into the full load. The optimizing compiler then gets 6% of the core: after 55 s it had 2,280 methods in its queue, among them the caller of the SHA intrinsic. | The warm-up raises the rate gradually, and lends the compiler another core. The launcher now compiles that method first. |
| A restarted node waited 6.5 s for a quorum of answers | The emulated peers refused its dials, so the heavy ones connected no sooner than the others | They listen, and take an escalated fence |
| Blocks had 600 records, then 30 and 30 | All light voters learned of a block at the same moment | A random delay per voter |

We first blamed the start of the flight recorder for the uncompiled code. The recording now starts with the process and is cut afterwards, but that changed nothing.
