# The proposal stream could not carry a long chain of epochs

**Found by** a model-run review of [the fix for long chains](long-epoch-chain.md).

**Symptom.** A bundle with 125 transitions of 8,000 changes did not decode. By reading, a new client then closes each stream and gets no receipt.
No cluster of that size was run.

**Cause.** A bundle held all transitions from the client's epoch, and a frame has at most 64 MiB.

**Fix.** A node abridges a bundle's transitions as it does those of an HTTP answer, if the handshake asks for it. The client fetches the rest in pages from the
same node, one range at a time. A new frame type was rejected, since it would repeat the paging and its checks.

**Tests.** `LongEpochChainTest` reads a bundle of over two pages from a cluster; its bound on the frame failed without the fix.
`StreamFrameTest.carriesTheAbridgedTransitionsOfAChainThatExceedsAFrame` has the original size.

**Cost.** Above about 16,384 changes, a new client's first receipts take HTTP requests too, and it verifies the chain twice. Not measured.
