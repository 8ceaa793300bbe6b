# Library assumptions

The code was read against the source of what it relies on. blst, AWS-LC and most of Netty were read at a commit of
their repositories, not at the exact release in use; noble was read as installed.

## Mismatches

| Source | What it says | What the code assumed | Fix | Test |
| --- | --- | --- | --- | --- |
| Netty `MessageAggregator`, `ByteToMessageDecoder` | They call `read()` during an incomplete message even if auto-read is off | That turning auto-read off stops a stream client | `ConnectionGuard` drops those reads | `ConnectionGuardTest` |
| Netty write queue | A water mark only sets a flag | That 4 MiB per connection bounded memory. One address may open 2,048 connections. | A shared limit on unsent bytes | `ConnectionGuardTest` |
| Netty task queue | It has no bound | That the limit above sufficed. 1,000 unread 2 MB responses still took a node from 345 MB to 1,045 MB, since handlers outpace the event loop. | Responses count from the moment that they are built. The peak is then 783 MB, garbage included, and a node with `-Xmx256m` survives. | `HttpApiTest` |
| Netty `WebSocketFrameAggregator` | Control frames pass between fragments | That any frame meant that the decoders were empty | `StreamSocket` keeps the bytes charged | `StreamSocketTest` |
| Netty `WebSocketProtocolHandler` | It queues a pong for every ping | That a node reads what the client writes | `PingFilter` | `PingFilterTest` |
| `Socket.setSoTimeout` | It limits each read | That a signer handshake ends in 10 s. 64 slow ones locked the node out. | The oldest unfinished handshake is closed | `RemoteSignerTest` |
| Linux `fsync` (known behavior; not reproduced) | After a failure the pages stay readable and count as clean | That a sync at the next start makes loaded blocks durable | The block log and the segment log write their tails again | `BlockLogTest` checks the write; no test fails a real sync |
| The same | A second sync then succeeds | That the first thread recorded its failure before another could sync | The failure is stored under the sync lock | None |
| Guava `HostAndPort` | Brackets must hold a colon | That every address in a snapshot parses. A passed change to `[10.0.0.1]:7400` would have stopped every node, at each start. | Such an address is invalid | `AddressesTest` |
| Jackson trees | About 50 heap bytes per byte of nested arrays | That a byte limit bounds a parse | A token limit on requests and responses | `LimitsTest`, `HttpApiTest` |

## Assumptions that hold

| Source | Finding |
| --- | --- |
| blst `e1.c`, `e2.c` | Parsing checks the range and the curve, accepts the identity, and checks no subgroup. The code checks both on each signature, and on each key with its proof of possession. |
| blst `pairing.c` | `blst_miller_loop_n` has no case for the identity. Key sums and signatures are checked first; the randomized sum of valid signatures is the identity with probability 2^-95. |
| blst `bulk_addition.c` | It takes up to 144 KB of stack, so threads must keep the JVM's default stack size. `BlsEdgeCaseTest` now crosses its pass sizes. |
| AWS-LC `curve25519.c` | It requires S < L, uses no cofactor, compares the bytes of R, and accepts keys of small order. The code refuses those keys first. |
| noble `edwards.js`, `bls12-381.js` | Strict decoding refuses the same encodings. The verifier evaluates the Ed25519 equation without a cofactor. |
| RocksDB `options.h` | Without a write-ahead log, only `atomic_flush` keeps column families consistent, and a manual flush must name them all. Both hold. |
| `fsync(2)` | A new name needs a sync of its directory, and `fdatasync` covers the file size. Journals, keys and logs comply. Receipts and configuration files are not synced; they can be written again. |
| Netty `ResumptionController` | A resumed TLS 1.3 session skips the trust manager. `PeerTable.admit` checks the key again after every handshake. |
| Netty `SslHandler`, epoll | With auto-read off they read on to the end of a record, or to the end of the socket buffer after the peer's shutdown. Both are bounded. |

## Left as it is

- Closing any channel of a locked file can release the process's lock (`FileLock`). No command locks one data directory twice.
- Once all inbound backlogs hold 48 MB, the frames of any peer that is over its time budget are dropped, not only those of
  the largest backlog. Consensus resends them.

## Fuzzing

Besides the address above, the fuzz tests hold two fixes: an error body without a code threw inside the client's retry loop,
and a key file with malformed UTF-8 gave an error without its name. One run of all of them with `-Dcirrane.fuzzScale=100`
took 14 minutes and found nothing more. Benchmark recordings and fault histories are not fuzzed.
