# A saved read was parsed into a plain tree

**Found by** a model's reading of the change that removed a cycle among packages.

**Cause.** `SavedRead` got a delegating creator. Jackson calls its delegate after it has consumed the object's start, so `ProofTree` did not recognize the object, and kept its transitions and proofs undecoded.
With 200 MB of transitions and a heap of 800 MB, `verify` ran out of memory.

**Fix.** `ProofTree` also starts at an object's first name. The same run then gives its verdict.

**Test.** `ProofTreeTest.decodesTheTransitionsBehindADelegatingCreator`, which failed before.
