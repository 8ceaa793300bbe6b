# Peer transport

## Problem

A node has one core and 599 peers. Per block, a collector reads hundreds of small messages and a relay
writes 200 KB to 24 peers. Everything that the transport spends is taken from signature checks.

All figures are from a shared 32-core AMD EPYC virtual machine at load averages of 6 to 100.

## One thread for the sockets and the replica

The replica thread is Netty's only event loop for peers. A received frame is decrypted, decoded and
handled in one call stack, and a send is written before the task ends. There is no inbound queue to
bound, and a slow replica stops reading, which is the backpressure.

The alternative, a separate I/O thread, was not built. On one core it adds two context switches per
burst and runs nothing in parallel. It could help a node with many cores, which the target is not. The
price is that handshakes run on the replica thread, so both dials and accepts are paced.

| CPU time (`TransportBenchmark`) | Transport, three runs | Bare system calls |
| --- | --- | --- |
| Send 200 B to 599 peers | 17.3, 15.7, 10.7 ms | 6.4 ms |
| Receive 200 B from 599 peers | 12.7, 13.8, 13.5 ms | 6.2 ms |
| Send 200 KB to 24 peers | 5.7, 5.9, 5.5 ms | 0.9 ms |

`perf` attributes 61 to 67% of each operation to the kernel, where waking the receiver is the largest
item, 10 to 12% to BoringSSL, and 17 to 25% to Java, spread thinly. Removing all user-space work would
gain at most 1.6 times, so the remaining lever is the number of messages. Small frames for one peer
therefore share a write at the end of the task, and the signer's results arrive as one task.

## The receive window (the one large gain)

Leaders and relays change every few seconds, so a block usually travels on a connection that has
carried only votes. Measured with plain sockets through a TUN device that delays each direction by
35 ms, as the time until 200 KB has arrived, for the first block and for later ones:

| MTU | Congestion control | Default buffer | `SO_RCVBUF` 1 MB |
| --- | --- | --- | --- |
| 60000 | BBR | 178, then 48 ms | 48, then 47 ms |
| 60000 | CUBIC | 178, then 36 ms | 36, then 36 ms |
| 1500 | BBR | 273, 85, then 75 ms | 272, 85, then 75 ms |
| 1500 | CUBIC | 320, 107, then 38 ms; 248 after 3 s idle | 250, 107, then 37 ms; 250 after 3 s idle |

The initial receive window of 64 KB costs two round trips. A fixed 1 MB buffer removes them where the
initial congestion window is large. It disables autotuning, which caps one catch-up stream near 1 to
2 MB per round trip. Setting `SO_SNDBUF` as well changed nothing for the first block.

With an MTU of 1500 the sender's slow start dominates, and the first block on each connection still
takes three extra round trips. That is unsolved here. It needs a larger `initcwnd` on the route, or
smaller pieces per connection, such as erasure-coded shards.

## Write size

Frames wait as shared plaintext and are encrypted 64 KB at a time while the socket accepts data.
Encrypting at once would hold 120 MB for one 200 KB block to 599 slow peers. The guess that 256 KB
writes would be clearly cheaper was wrong: 5.6, 5.4, 5.5 ms against 5.7, 5.9, 5.5 ms in alternating
runs, for four times the worst-case memory. The size stays at 64 KB.

## Fairness

Limiting bytes per poll is not enough: 64 KB holds 300 certificates, each worth a 1.4 ms pairing. A
hard rate limit would throttle the leader, which legitimately uses most of the thread. So the
transport measures handler time. A peer above its budget moves to a shared round-robin that gets 1 ms
per poll, and all the time that is otherwise idle. This bounds the delay that a few flooding peers
cause. Hundreds of peers need [a shared budget and turns by weight](many-flooding-peers.md).

Netty drains its task queue for up to a second before it polls again, so the round-robin uses
zero-delay timers, which run only after a poll.

## Dead connections

Application heartbeats would cost each idle node 120 sends and 120 reads a second at a 5 s interval.
`TCP_USER_TIMEOUT` and keepalive probes do that job in the kernel. They do not notice a paused process
whose buffer has room, which is harmless: consensus has its own timeouts, and the connection is
usable at once when the process resumes.

In one run, a firewall dropped all packets between four nodes for 20 s. A node had closed all three
connections after 7.3 s. It had reconnected 0.8 s after the rule was removed, and the waiting proposal
had its receipt after 1.0 s.

## Whole blocks per call

A profile of 126 one-core nodes at 3,000/s attributed about 7% of a node's samples to the transport: 2.9% writing, 2.2% reading and
decrypting, 0.9% polling, 0.5% framing. So no redesign could gain much, but a relay's burst of copies is on every block's path.

`SslHandler` called BoringSSL and allocated an output buffer once per 16 KB record, although a chunk has 64 KB. A block was read
64 KB per poll, so a commit of 10 to 20 ms could run between its halves, and its array grew in three steps. Now one call encrypts a chunk,
a poll reads up to 512 KB from a peer, and the array grows 16-fold. Thread CPU time in `TransportBenchmark`, alternating runs on reserved cores of a
loaded machine; the three changes were measured together:

| | Before | After | With chunks of 256 KB too |
| --- | --- | --- | --- |
| Send 200 KB to 24 peers, ms | 6.4, 7.1, 6.7 | 3.4, 5.3 | 3.3 |
| Receive 200 KB, ms | 0.27, 0.24, 0.27 | 0.14, 0.18 | 0.17 |

Small frames varied between 10 and 16 ms per 599 peers with either code. Larger chunks again gained nothing.

## Results before frames

At 600 nodes a leader took 32 ms from a block's timestamp to sending it, of which its profile explains about 15 ms. The signature came back as an
ordinary task, which Netty runs after it has served every ready socket, and a turn of the inbound backlog could last 30 ms. Signing requests and
small frames likewise left only at the end of that turn. Results and deferred actions now run between any two frames.

Bundling proposals at relays was estimated and not built. The leader gets about 2,400 proposal messages a second. A group of 25 nodes has only 110
proposals a second, so its relay would bundle nothing within 10 ms. Two relays per region would leave 600 messages and save about 5% of the
leader's core, for 8 ms more on every proposal.

## Two handshakes per pair

Both ends of a pair dial, and one connection is then closed. With warm nodes the first dial wins long before the second starts. When 600 cold nodes
start together, handshakes take seconds, and the median node made 1,002 to 1,063 of them in three runs, not 599.
