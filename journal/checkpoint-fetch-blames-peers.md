# A starting node reported honest requests as invalid input

**Found by** a model-run test at 600 nodes. A node that fetched a checkpoint logged `unknown channel 2` for its peers' storage requests, and counted them as invalid input.

**Cause.** The transport listens before the fetch, and the storage and instruction services register their channels after it.

**Fix.** A frame without a handler is dropped silently until the node has started every service. Starting those services earlier was rejected: they would answer from a
ledger that the checkpoint replaces. The requester times out and asks another peer, as before. It costs nothing.

**Test.** `PeerTransportTest.aFrameForAServiceThatHasNotStartedIsNoInvalidInput`, which failed before.
