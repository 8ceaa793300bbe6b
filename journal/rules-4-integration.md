# Bringing rules version 4 to real nodes

## Beside the old path, not on a branch

| Option | Remark |
| --- | --- |
| Replace the ballot path on a branch | `consensus` would not compile until the caster, the pool and the dissemination were all done, and nothing above it could be tested |
| Finish each part as a library, then wire them at once | Parts that have never met need rework |
| **Select the path by the epoch's rules version** | Chosen. The ledger must execute old blocks behind the same interface anyway, and every test of version 3 keeps running. |

The price is two paths for a while. `BatchState`, `BatchEffects`, `LegacyInputPipeline` and the old inputs of `BlockBuilder` exist only for that, and go with the old path.

## What ran before the switch

The simulator runs a version 4 genesis and the upgrade by consent. `StartupChecks` refuses such a genesis on a real node, which would start and never vote.

| Simulated, p50 and p99 in ms | Version 3 | Version 4 |
| --- | --- | --- |
| 126 nodes, 3,000/s | 230, 294 | 248, 303 |
| 126 nodes, 7/s | 164, 208 | 161, 216 |
| 64 nodes, delayed votes | 137, 212 | 144, 247 |

So it is no faster yet. The simulator charges nothing for the search of history that version 4 removes.

## What a real node lacked then

| Part | Gap |
| --- | --- |
| Signer | `LocalSigner` and `RemoteSigner` refuse ballot requests; `JournaledSigners` is not connected. The node and its signer must share one `CachingSignatureScheme`. |
| Policy | `PolicyEngine` defers every page. Manual votes must keep `recorded_choice`. After a checkpoint a decided page has no proposals until the backfill. |
| API, client, explorer | No route serves the new receipts, tallies or value proofs, and `cirrane verify` reads no value proof. The explorer and the dispatchers take no trusted head. |
| Readers of the archive | `NodeMonitor` and `SubmissionStore` call `getBody`. `ReplicaAccess` uses `KeyValue.find`, which reports a version 4 value as absent; it needs `findLatestValue`. `Subscriptions` prepares no version 4 receipts, and a pruned node cannot fetch one from a peer. CSV export with `--ballots` was not checked against the weight epoch. |
| Archive | The cost of receipts under delayed votes is unknown: the benchmark did not end within 170 s. The 64 MiB of `DecodedBlockCache` may be too small. The header log is never pruned, one receipt's memory has no bound of its own, and no test restores an upgraded chain. |
| Evidence | No node keeps or forwards another's record, or submits a pair. Consensus votes have no table on disk, and nullifications are not stored. |
| Upgrade | Nothing calls `Replica.consentToUpgrade`, and `status` shows no missing weight. It was not run under random faults. By reading, the searches of closed epochs can call `Block.getBody` on a body of parts. |
| Tests | No recorded chain pins the hashes of version 4. The caster was not run after a checkpoint. `bin/mutation-test core` lists no reasons for the new verifier's survivors. |

## The switch

| Option | Remark |
| --- | --- |
| Close each gap under a version 4 genesis, then change the default | Every test would have needed both paths for a while, and the deletion would have come last |
| **Change the default first, on a branch, and let the tests fail** | Chosen. Each failing test named a gap. The branch always compiled, and became `main` only with all checks passing. |

Real nodes passed a proposal ten minutes after the work on the gaps began. [one-ballot-path.md](one-ballot-path.md), [policy-on-pages.md](policy-on-pages.md),
[receipt-cost.md](receipt-cost.md) and [reads-at-one-height.md](reads-at-one-height.md) describe the parts, and [rules-4-at-600-nodes.md](rules-4-at-600-nodes.md) what only many nodes showed.
The header log is still never pruned.

The tests of governance, identities and byte budgets had run only on the old executor. `ProposalChain` now runs them under both versions; they found no difference.
