# A retired key silenced its successor

**Found by** a model-run test of the guards, on four real nodes. A compromised node sent each peer one message that named the next epoch and held an invalid
signature. The members rotated its keys. At the boundary every peer ignored the clean node for the whole epoch, and one further stop halted the ledger.

**Cause.** Four stores kept input by node ID, and blamed whoever had that ID when they checked it: `EarlyMessages`, the deferred votes (also in the log), the
deferred forwarded votes, and the unverified votes of a closed epoch in `VoteTable`. The last one needed no message of a later epoch, and was found by reading.

| Option | Result |
| --- | --- |
| Drop all held input at a boundary that changes any key | Rejected on paper: a faulty node could rotate its TLS key to discard one half of a double vote. |
| Verify deferred votes on arrival | Impossible: their epoch's keys are unknown. |
| **Keep the sender's TLS key hash with each held message** | Chosen. |

**Fix.** A held message has a `Sender`: the ID and the key that the transport authenticated. An early message of a retired key is not routed. A deferred vote of
one is verified at once, within the budget of checks, and is kept if it is valid. The table blames a node only for a vote of the current epoch. The log has a new entry
type with the key; an entry of 0.4.0 counts as from a retired key.

The other state by node ID (`BlockServer`, `ChainSync`, `ForkDetector`, `HeldRecords`) blames nobody, and expires within the retention period.

**Cost.** 32 bytes per deferred vote, and one lookup per vote. An invalid vote of a closed epoch no longer makes its sender ignored, which saved no check.

**Tests.** `RetiredKeyMessageTest`, whose five cases failed before, and `LogEntryTest.aDeferredVoteOfRelease040HasNoSenderKey`.
