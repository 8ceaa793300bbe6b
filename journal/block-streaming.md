# Streaming the inputs of a block

## Problem

A leader waited for its interval, checked all member signatures, built a block of 100 to 300 KB, and sent it through a gateway and a relay,
each of which received all of it before it sent the first of 8 to 12 copies. Then every node checked the signatures. A decision passes two
blocks, so it paid for this twice. On 600 one-core nodes at 3,000/s:

| Step of one block | `unanimous`, mean |
| --- | --- |
| Build | 30 ms |
| From the build to the median node | 37 ms, growing by 0.25 ms per KB |
| From arrival to verified | 18 ms |

In a backlog a block of 780 KB took 200 to 350 ms to arrive, so followers replaced leaders that had proposed, and the next block was larger.

The floor is the mean one-way delay between regions, 17 ms. Two guesses about the rest were wrong. The links were not the limit: an idle
machine delivers 12 copies of 300 KB in 14 ms. TCP's windows were not either: BBR and CUBIC gave the same 0.2 ms per KB. The time goes into
store-and-forward through busy cores, at 10 to 20 ms per hop. So bytes had to leave the critical path, and the path needed fewer hops.

## Options

| Option | Verdict |
| --- | --- |
| Cut the finished block into stripes | It pipelines the hops, but the bytes and the signature checks still follow the build |
| Erasure coding | It doubles the bytes, and gained nothing in the model ([erasure-coding.md](erasure-coding.md)) |
| Every accepting node spreads its own proposals | One hop less, but 600 senders can each fill every node's memory, and a block then waits for inputs that its leader cannot vouch for |
| The leader streams a prefix of the body's bytes | It fixes the order and the content early. The body has a sorted table of opening hashes, and the builder refuses inputs late |
| **The leader streams inputs, and the block refers to them by index** | Chosen. A part is only a dictionary, so the leader may reorder, skip or repeat, and the signed bytes stay as they are. References take 2 bytes per input |

The streamer needs no cooperation to be correct: what no pool has offered ahead is cut into parts when the block is sent. A follower encodes
the body from the decoded inputs and compares the hash, so no cache of verified signatures exists that a peer could poison. The check of a
block is the check of its parts and its remainder; if that fails, the whole block is checked, since a part may hold inputs that it lacks.

## Who signs a part

| Option | Verdict |
| --- | --- |
| Nobody; a node accepts a part from its scheduled parent | A faulty gateway could fill a zone with its own bytes |
| The signer | The last part would wait behind the build and a journal sync, and a separate signer would get 100 requests a second |
| **A key in the replica, which the signer signs once per epoch** | Chosen. It costs a follower one Ed25519 check per part, 14 ms/s under `delayed` with parts of 32 KB |

The first version bounded parts only per view. The leader of the next window could then send 97 MB during an honest window, and name the
current leader as its gateway, which forwarded 619 MB in a test. Budgets per window, in which a small part counts as 8 KiB, closed that.

## Which nodes forward a part

**First: stripes.** Each part took another gateway pair and, in each group, another single relay, to spread the bytes. That failed twice.

- A block's gateway had seen only a third of its parts, so every repair went to the leader. With a third of the weight withholding, the
  median in the cost model rose from 321 ms with whole blocks to 706 ms. With one gateway pair for a block and its parts it was 328 ms.
- A block waits for its slowest part. Under `delayed` on 600 nodes, one node in seven had almost no idle CPU, and a block had eight parts.
  A node asked for parts 6 times a second, at 10 blocks a second, and a repair took three hops. The fastest members of a group got a
  block 30 ms (p75: 64 ms) after the first nodes of their zone, against 10 (14) under `independent`.

**Now: the block's own two paths.** Each of a view's two relays sends its parts to half of the group and to the other relay. A block meets
one relay per node in place of eight, a late gateway costs one hop and no timer, and the other relay holds what a node lacks. The relays
still change with each view, which spreads the bytes well enough. Only a block of more than 12 parts uses further routes.

Parity parts were not built: one per block adds 40% to the bytes at the usual size, and covers only one late relay of several.

**A hidden cost of the fair scheduler.** The transport charges a peer for the time that its messages take, and the last part of a block was
charged with the block's execution. All members of a group were soon in debt, so half of all parts waited in the slow queue. The execution
is now a task of its own, which also lets a relay forward what has arrived before it executes.

## One hop less

A compact block takes 1 to 3 KB, so the leader sends it straight to the 24 primary relays, as well as to the gateways. Small whole blocks
take that way too. The last part still needs three hops, but leaves before the build, which takes about as long as a hop.

Sending it to the 83 nodes of the smallest quorum would save another hop only if the block left out the newest inputs, and was not built.

## Results

The cost model has no queueing in the network, so it shows mainly the gain from verifying ahead. 126 nodes, 3,000/s for 3 s, seed 1, with
stripes, p50 / p99 in ms:

| `--part-bytes` | `unanimous` | `independent` | `STALL_FOLLOWERS` |
| --- | --- | --- | --- |
| 0 | 230 / 290 | 250 / 309 | 247 / 311 |
| 16,384 | 213 / 270 | 236 / 285 | 245 / 310 |
| 32,768 | 212 / 270 | 236 / 281 | 241 / 301 |

On 600 one-core nodes, one run per build on different clusters. The later builds also have a faster verifier, another collector and
a cheaper ballot pool, which share the gain in the build and the verification. Means in ms:

| Build | Pattern | Build | Then to arrival | Arrival to verified | Busiest node, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Whole blocks | `unanimous` | 30 | 37 | 18 | 133 |
| Stripes of 32 KB | `unanimous` | 18 | 21 | 10 | 80 |
| Whole blocks | `independent` | 24 | 36 | 24 | 134 |
| Stripes of 32 KB | `independent` | 17 | 29 | 8 | 123 |
| Stripes of 32 KB | `delayed` | 36 | 84 | 28 | 367 |
| Two relays, 48 KB | `unanimous` | 16 | 21 | 9 | 108 |
| Two relays, 48 KB | `independent` | 15 | 27 | 7 | 144 |
| Two relays, 48 KB | `delayed` | 33 | 42 | 19 | 272 |
| Evenly spaced second relays | `unanimous` | 18 | 24 | 11 | 73 |
| Evenly spaced second relays | `delayed` | 21 | 28 | 14 | 194 |

With two relays a node asked for parts 1.8 times a second under `delayed`, in place of 6.2. The webhooks of that run were saturated, so its ballots came
later than they should.

The peaks under prompt votes rose, although the leader sends the same. By calculation they are those of second relays: an independent draw per
view gives some node 6 or 7 of a second's 13 blocks. Turns in steps of the golden ratio keep the shares by weight, and allow about 3.

The `delayed` rows also differ in their placement: the first had one node per machine on the core that takes the network's interrupts, which was
the saturated seventh. No run compared streamed and whole blocks on one cluster.

Leaders with parts of 16 KB were no faster than those with 32. Each part costs a message and a signature on every node, so parts now have 48 KB.

## A part that was evicted too early

At three times the peak, the fifth to seventh block of a window often reached all nodes 600 to 750 ms late, or never, while its child took 200 ms.
Blocks had 800 KB, so a follower's store held four of them, and a block could refer to a part that was five views old. An evicted part is
not accepted again, so every node had to fetch the whole block. The leader now counts memory as its followers do, and sends inputs again
whose part is beyond a third of their store. A simulation reproduces the fault. The limits on views and on memory had each been tested alone.

## The transport's share

The transport takes 55 ms/s of a follower's 205 on the replica thread, at about 400 messages a second each way. The profile is flat: system
calls 17, BoringSSL 8, and no Java method above 1. So the number of messages is the lever, and three quarters of them were votes and
certificates. A denser encoding of ballot sets would save at most 30% of their bytes under `delayed`, by the entropy of the positions, and
was not built.
