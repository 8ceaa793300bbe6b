# Journal

Each entry records a design decision, a measurement or a bug: the problem, the options with their numbers, and what failed.
An entry describes the code at the time it was written. The [manual](../docs/README.md) describes the present, and [Concepts](../docs/concepts.md) defines the terms.

## Key design decisions

They are in reading order.

### Ordering

| Entry | Decision |
| --- | --- |
| [rejected-designs](rejected-designs.md) | Weighted Simplex orders blocks, and approving a proposal is separate from ordering it. |
| [consensus-rules](consensus-rules.md) | One nullify vote covers the rest of a window, and votes are pipelined. |
| [vote-collection](vote-collection.md) | Votes go to collectors in each zone, not through the leader. |
| [block-dissemination](block-dissemination.md) | Blocks travel over two paths of relays, with gossip only while they are late. |
| [erasure-coding](erasure-coding.md) | The relay tree stays, because erasure coding costs CPU time and gains no latency. |
| [body-segments](body-segments.md) | A leader sends a body in segments while it builds it. |
| [window-clock](window-clock.md) | A leader gets a fixed work time, and nobody judges why it is slow. `leader-terms` lets commits renew that time. |
| [leader-terms](leader-terms.md) | A leader keeps its term until it fails or a node objects. |
| [marked-inputs](marked-inputs.md) | In a backlog, a leader owes each node its oldest inputs and its share, and no bound on every wait. |
| [central-leader](central-leader.md) | A leader that is far from the voters hands over while the cluster is idle. |
| [leader-handoff](leader-handoff.md) | A leader hands over with its last block, and the successor streams its first one meanwhile. |
| [stalled-leaders](stalled-leaders.md) | A leader owes a heartbeat when a view is late, so a stall shows before the timeout. |
| [slow-nodes](slow-nodes.md) | A slow node declines its own windows. |
| [block-pacing](block-pacing.md) | The block interval grows with the number of unnotarized blocks. |
| [overload](overload.md) | In an overload the leader stays, records come before openings, and queues hold half a second. |
| [fair-admission](fair-admission.md) | Each member gets a share of a block, and a queue that follows its own drain rate. |
| [consensus-structure](consensus-structure.md) | The safety rules are pure functions, and one step loop drives the components. |

### Ballots and rules version 4

| Entry | Decision |
| --- | --- |
| [range-records](range-records.md) | A ballot signs choices by proposal number under an anchor, and names no epoch. |
| [decision-turns](decision-turns.md) | A block records ballots first, and decides their proposals in bounded turns. |
| [deadlines](deadlines.md) | The block's time decides whether a ballot is timely. |
| [tally-write-back](tally-write-back.md) | Tallies are kept in pages, whose rows are written late. |
| [ballot-signer](ballot-signer.md) | The signer verifies the chain itself, and does not trust its node. |
| [own-ballots](own-ballots.md) | After a restart or a key change, one scan consults the tally, then the journal, then the policy. |
| [record-pool](record-pool.md) | A leader assesses, verifies and executes each record once. |
| [late-records-cost-less](late-records-cost-less.md) | A node has a window of unrecorded records, so a late ledger gets fewer records. |
| [record-pacing](record-pacing.md) | Nodes share the rate of deferred records by the square roots of their weights. |
| [ballots-during-a-replay](ballots-during-a-replay.md) | A lagging node votes on the proposals that stay open. |
| [rules-versions](rules-versions.md) | The snapshot holds the rules version, so earlier history stays valid. |
| [rules-version-5](rules-version-5.md) | Four bugs need new rules of execution, and no proof changes its form. |
| [one-ballot-path](one-ballot-path.md) | Under an earlier rules version, a node builds only the upgrade or empty blocks. |
| [atomic-proposals](atomic-proposals.md) | One proposal can hold several changes, and a plain one keeps its encoding. |
| [quotas](quotas.md) | Each member and type has a reserve of open proposals that no one else can use. |

### Restarts and evidence

| Entry | Decision |
| --- | --- |
| [recovery](recovery.md) | No report of a peer shortens the wait before a restarted node trusts its journal. |
| [restart-permission](restart-permission.md) | One function decides whether a node may sign. |
| [duplicate-nodes](duplicate-nodes.md) | Peers refuse a second copy of a node while the first answers. |
| [held-records](held-records.md) | A node holds others' records until a final block has them, and compares only those that remain. |
| [vote-table](vote-table.md) | Consensus votes are kept in one stored row per window. |
| [signature-log](signature-log.md) | Unexpected signatures are written at once, and the others in batches. |
| [fork-detection](fork-detection.md) | Each node compares its head with a random peer's every second. |

### Storage

| Entry | Decision |
| --- | --- |
| [block-storage](block-storage.md) | Final blocks go into append-only segments, from which the index can be rebuilt. |
| [append-log](append-log.md) | One padded log format needs one sync per write, and repairs a bad page. |
| [shared-signing-journal](shared-signing-journal.md) | Votes and choices share one sync, and cold choices move to a store. |
| [state-commitment](state-commitment.md) | The state hash is a chain of changed rows plus a rolling sweep. |
| [value-map](value-map.md) | Each header commits to a B+ tree of the values, so an absence is provable. |
| [durable-submissions](durable-submissions.md) | A submission is synced before it is answered with `202`. |
| [archive-tier](archive-tier.md) | An archive has the format of a backup. |

### Proofs and clients

| Entry | Decision |
| --- | --- |
| [encoding](encoding.md) | One canonical codec serves signed bytes, messages and storage. |
| [range-receipts](range-receipts.md) | A receipt ties each ballot to its proposal through hashes that the voter signed. |
| [proposal-stream](proposal-stream.md) | Receipts reach a client in bundles over one stream. |
| [proved-reads](proved-reads.md) | One untrusted node proves a value at its head's time. |
| [read-fault-coverage](read-fault-coverage.md) | Planted faults show that the tests of reads detect their bugs. |
| [reads-at-one-height](reads-at-one-height.md) | Reads without a proof ask all nodes for the same height. |
| [final-refusals](final-refusals.md) | Only a final block makes `deadline_passed` final. |
| [verdicts](verdicts.md) | A verifier gives no verdict unless it has all inputs. |
| [client-failover](client-failover.md) | A client sends proposals again within a budget, so that it does not feed an overload. |
| [standby-node](standby-node.md) | A second node reports each decision, which exposes a slow first one. |
| [return-of-missing-weight](return-of-missing-weight.md) | A backlog of receipts stays with the node that prepared it, and the heap has space for the burst. |
| [mirror](mirror.md) | A mirror verifies each block before it commits it, and reuses the node's read routes. |

### Policies and members

| Entry | Decision |
| --- | --- |
| [ballot-policy](ballot-policy.md) | Policies are CEL rules. `deferred-ballots` replaced its handling of late answers. |
| [sound-approvals](sound-approvals.md) | A yes that read the current value needs `expected_version`. |
| [deferred-ballots](deferred-ballots.md) | A webhook answers `later`, and then through one long poll. `policy-on-pages` replaced its stored state. |
| [policy-on-pages](policy-on-pages.md) | A pending choice is a state of its position in a page, so no queue can overflow. |
| [board-instructions](board-instructions.md) | Officers sign instructions off the ledger, and a member's nodes fetch them from each other. |
| [notifications](notifications.md) | Events are derived from the ledger on request, and not logged. |

### The process

| Entry | Decision |
| --- | --- |
| [native-signatures](native-signatures.md) | Native libraries sign and verify. |
| [comb-verifier](comb-verifier.md) | Nodes verify the Ed25519 signatures of known keys with precomputed tables. |
| [peer-transport](peer-transport.md) | Peer connections run on the replica thread, without a handoff. |
| [signer-process](signer-process.md) | A separate signer gets one blocking TLS request per batch. |
| [collector](collector.md) | Nodes use G1. |
| [cold-start](cold-start.md) | A new node compiles its hot code before the first load. |

### Replaced decisions

These explain the earlier releases, and why their designs did not last.

| Entry | Design | Replaced by |
| --- | --- | --- |
| [bad-leaders](bad-leaders.md) | Eight reasons to nullify a leader's window | `window-clock` |
| [block-streaming](block-streaming.md) | Loose inputs ahead of a compact block | `body-segments` |
| [ballot-certificates](ballot-certificates.md) | One sheet of choices per batch; its BLS aggregates remain | `ballot-sets` |
| [ballot-sets](ballot-sets.md) | A Merkle tree of choices under one signature | `range-records` |
| [ballot-path](ballot-path.md) | The pace, pool and relays of ballot sets | `record-pool`, `record-pacing` |
| [single-choice](single-choice.md) | A journal that keeps choices across epochs | `ballot-signer` |
| [ballots-after-a-wipe](ballots-after-a-wipe.md) | A wiped node requests an epoch to vote again | The fences of `own-ballots` |
| [held-claims](held-claims.md) | Budgets for the signatures that a node holds | `held-records`, `vote-table` |
| [history-search-cost](history-search-cost.md) | A search of the chain for changed choices | `held-records` |
| [ledger-state](ledger-state.md) | The state of rules version 1 | `open-proposals`, `deadlines`, `quotas` |
| [open-proposals](open-proposals.md) | An index of open batches | `packed-batches` |
| [packed-batches](packed-batches.md) | Packed batches and tallies | `tally-write-back` |
| [receipts](receipts.md) | Receipts and bundles of sheets | `range-receipts` |
| [receipt-path](receipt-path.md) | Receipts of ballot sets | `receipt-cost` |
| [signing-journal](signing-journal.md) | The log formats up to 0.3.0 | `append-log` |
| [jvm-options](jvm-options.md) | The serial collector | `collector` |

## Measurements and checks

[Performance](../docs/reference/performance.md) has the current figures.

- **Latency at scale:** [rules-4-at-600-nodes](rules-4-at-600-nodes.md), [where-the-time-goes](where-the-time-goes.md), [runs-at-600-nodes](runs-at-600-nodes.md),
  [low-rate-latency](low-rate-latency.md), [peer-comparison](peer-comparison.md)
- **Cost of a node:** [execution-cost](execution-cost.md), [receipt-cost](receipt-cost.md), [bytes-per-decision](bytes-per-decision.md), [cpu-cost](cpu-cost.md), [block-cost](block-cost.md),
  [leader-load](leader-load.md), [leader-saturation](leader-saturation.md), [webhook-path](webhook-path.md), [node-footprint](node-footprint.md),
  [resident-memory-rise](resident-memory-rise.md), [memory-under-readers](memory-under-readers.md), [million-open-proposals](million-open-proposals.md),
  [component-measurements](component-measurements.md)
- **Starts and catch-up:** [restart-time](restart-time.md), [startup-time](startup-time.md), [catch-up](catch-up.md), [return-timeline](return-timeline.md)
- **Earlier releases:** [baseline](baseline.md), [performance-0.1.0](performance-0.1.0.md), [latency-0.1.0.svg](latency-0.1.0.svg), [command-times](command-times.md),
  [regression-since-0.1.0](regression-since-0.1.0.md), [cost-of-the-fixes](cost-of-the-fixes.md), [final-checks](final-checks.md)
- **Benchmark tools:** [load-generator](load-generator.md), [delayed-pattern](delayed-pattern.md), [replay-benchmark](replay-benchmark.md),
  [simulation-cost-model](simulation-cost-model.md)
- **Checks of 0.4.0:** [final-check-0.4.0](final-check-0.4.0.md), [history-check-0.4](history-check-0.4.md), [history-check-rules-4](history-check-rules-4.md),
  [reproductions-under-rules-4](reproductions-under-rules-4.md), [tests-after-rules-4](tests-after-rules-4.md), [version-4-review](version-4-review.md),
  [rules-4-integration](rules-4-integration.md)
- **Models and simulation:** [model-checking](model-checking.md), [ballot-models](ballot-models.md), [simulation](simulation.md),
  [simulation-of-rules-4](simulation-of-rules-4.md), [worst-byzantine-strategy](worst-byzantine-strategy.md), [two-failing-seeds](two-failing-seeds.md)
- **Other checks:** [fault-testing](fault-testing.md), [adversarial-checks](adversarial-checks.md), [mutation-testing](mutation-testing.md),
  [library-assumptions](library-assumptions.md), [verifier-agreement](verifier-agreement.md), [changed-tests-review](changed-tests-review.md),
  [restored-checks](restored-checks.md), [untried-suspicions](untried-suspicions.md)

## Smaller decisions, bugs and limits

Most of these describe a bug and its fix. Those on sheets, ballot sets, late records, claims and rejoin records concern code that rules version 4 has replaced.
[Known issues](../docs/known-issues.md) says what is still open.

### Limits

- **Limits of the design:** [limit-freshness](limit-freshness.md), [limit-lost-journal](limit-lost-journal.md), [limit-order-before-commit](limit-order-before-commit.md),
  [limit-padding](limit-padding.md), [limit-pruned-copies](limit-pruned-copies.md), [limit-quorum-overlap](limit-quorum-overlap.md),
  [limit-retired-keys](limit-retired-keys.md), [limit-rules-and-operators](limit-rules-and-operators.md), [limit-shared-capacity](limit-shared-capacity.md),
  [limit-unstored-signature](limit-unstored-signature.md)
- **Retired keys:** [retired-key-silences-successor](retired-key-silences-successor.md), [retired-keys-accuse-node](retired-keys-accuse-node.md),
  [retired-keys-halt-nodes](retired-keys-halt-nodes.md), [retired-keys-poison-backfill](retired-keys-poison-backfill.md),
  [retired-keys-undo-override](retired-keys-undo-override.md), [trusted-head-retired-keys](trusted-head-retired-keys.md)

### Consensus

- **Leaders, stalls and forks:** [backlog-age](backlog-age.md), [backlogs-overflow-pool](backlogs-overflow-pool.md), [barrier-congestion](barrier-congestion.md),
  [block-memory](block-memory.md), [disconnected-leader-keeps-windows](disconnected-leader-keeps-windows.md), [false-objections](false-objections.md),
  [heavy-node-without-honest-source](heavy-node-without-honest-source.md), [idle-nullify-votes](idle-nullify-votes.md), [ignored-branch](ignored-branch.md),
  [late-records-share-cold-pages](late-records-share-cold-pages.md), [light-nodes-down](light-nodes-down.md),
  [long-schedules-delay-blocks](long-schedules-delay-blocks.md), [long-schedules-exhaust-heap](long-schedules-exhaust-heap.md),
  [many-weight-changes](many-weight-changes.md), [mass-expiry-stalls-commit](mass-expiry-stalls-commit.md),
  [notarized-blocks-without-finalization](notarized-blocks-without-finalization.md), [slow-links](slow-links.md), [slow-node-misses-leaders](slow-node-misses-leaders.md),
  [stalled-views](stalled-views.md), [starved-tick-hides-cpu-shortage](starved-tick-hides-cpu-shortage.md), [timeout-cap-stops-chain](timeout-cap-stops-chain.md),
  [uncharged-costs](uncharged-costs.md)
- **Clocks:** [future-block-time](future-block-time.md), [slow-clock-rollback](slow-clock-rollback.md), [slow-clock-stale-value](slow-clock-stale-value.md),
  [slow-link-hides-wrong-clock](slow-link-hides-wrong-clock.md), [unprobed-clock](unprobed-clock.md), [wrong-clock-selects-answers](wrong-clock-selects-answers.md)
- **Restarts:** [copied-journal-blocks-fence](copied-journal-blocks-fence.md), [recovering-node-never-prunes](recovering-node-never-prunes.md),
  [recovery-query-verifies-all-sets](recovery-query-verifies-all-sets.md), [recovery-reply-limit](recovery-reply-limit.md),
  [restart-of-all-nodes](restart-of-all-nodes.md), [restarts-end-windows](restarts-end-windows.md), [restored-cluster-status](restored-cluster-status.md),
  [restored-nodes-report-ready](restored-nodes-report-ready.md), [sigterm-hangs-on-submission](sigterm-hangs-on-submission.md)
- **Admission and withdrawals:** [backlog-delays-other-client](backlog-delays-other-client.md), [backlog-resend](backlog-resend.md), [colliding-keys](colliding-keys.md),
  [flood-starves-member](flood-starves-member.md), [large-withdrawals](large-withdrawals.md), [many-members-fill-in-flight-limit](many-members-fill-in-flight-limit.md),
  [oversized-submission](oversized-submission.md), [quotas-across-changes](quotas-across-changes.md), [received-proposal-has-one-copy](received-proposal-has-one-copy.md),
  [shared-withdrawal-slots](shared-withdrawal-slots.md),
  [withdrawal-after-rotation-lost](withdrawal-after-rotation-lost.md), [withdrawal-waits-behind-flood](withdrawal-waits-behind-flood.md),
  [withdrawn-proposal-reopened](withdrawn-proposal-reopened.md)
- **Peer connections:** [bootstrap-and-rotated-key](bootstrap-and-rotated-key.md), [checkpoint-fetch-blames-peers](checkpoint-fetch-blames-peers.md),
  [descriptor-exhaustion](descriptor-exhaustion.md), [descriptor-reserve](descriptor-reserve.md), [dial-never-retried](dial-never-retried.md),
  [guest-delays-catch-up](guest-delays-catch-up.md), [half-open-proxy-flow](half-open-proxy-flow.md), [large-frames-block-replica](large-frames-block-replica.md),
  [many-flooding-peers](many-flooding-peers.md), [peers-exhaust-descriptors](peers-exhaust-descriptors.md), [rotated-peer-keys](rotated-peer-keys.md),
  [timeouts-below-round-trip](timeouts-below-round-trip.md), [tls-rotation-stays-ready](tls-rotation-stays-ready.md)

### Voting

- **Deadlines and backlogs:** [atomic-votes-miss-deadline](atomic-votes-miss-deadline.md),
  [backlog-delays-ballots-after-boundary](backlog-delays-ballots-after-boundary.md), [decision-backlog](decision-backlog.md),
  [delayed-set-expires-batches](delayed-set-expires-batches.md), [expiry-behind-later-plain-deadlines](expiry-behind-later-plain-deadlines.md),
  [late-ballots-miss-deadlines](late-ballots-miss-deadlines.md), [late-record-blocks-window](late-record-blocks-window.md),
  [leader-expires-backlog](leader-expires-backlog.md), [overdue-ballots-delay-timely](overdue-ballots-delay-timely.md),
  [pause-under-delayed-votes](pause-under-delayed-votes.md), [shared-batch-misses-deadline](shared-batch-misses-deadline.md),
  [staggered-backlog-starves-atomic](staggered-backlog-starves-atomic.md), [withdrawals-expire-backlog](withdrawals-expire-backlog.md)
- **Lost or changed ballots:** [batches-missed-while-down](batches-missed-while-down.md), [boundary-resets-late-credit](boundary-resets-late-credit.md),
  [broken-link-drops-late-vote](broken-link-drops-late-vote.md), [checkpoint-drops-late-ballots](checkpoint-drops-late-ballots.md),
  [checkpoint-drops-signer-ballots](checkpoint-drops-signer-ballots.md), [checkpoint-duplicate-row](checkpoint-duplicate-row.md),
  [clock-step-drops-ballots](clock-step-drops-ballots.md), [crash-loses-late-ballot](crash-loses-late-ballot.md), [crash-loses-late-yes](crash-loses-late-yes.md),
  [epoch-requests-used-up](epoch-requests-used-up.md), [image-checkpoint-changes-choice](image-checkpoint-changes-choice.md),
  [late-ballot-reads-later-state](late-ballot-reads-later-state.md), [late-ballots-in-key-rotation](late-ballots-in-key-rotation.md),
  [late-dissent-not-escalated](late-dissent-not-escalated.md), [late-records-in-idle-cluster](late-records-in-idle-cluster.md), [late-yes-omitted](late-yes-omitted.md),
  [new-policy-casts-unjudged-ballot](new-policy-casts-unjudged-ballot.md), [old-release-large-set](old-release-large-set.md),
  [refusal-drops-late-choices](refusal-drops-late-choices.md), [restart-drops-late-ballots](restart-drops-late-ballots.md),
  [restart-loses-late-yes](restart-loses-late-yes.md), [successor-casts-predecessor-choice](successor-casts-predecessor-choice.md),
  [wiped-node-forgets-recorded-vote](wiped-node-forgets-recorded-vote.md)
- **Tallies and late ballots:** [backfill-hides-late-ballot](backfill-hides-late-ballot.md), [backfill-holds-late-ballots](backfill-holds-late-ballots.md),
  [damaged-block-hides-late-ballot](damaged-block-hides-late-ballot.md), [earlier-epoch-ballot-hidden](earlier-epoch-ballot-hidden.md),
  [late-ballot-limit](late-ballot-limit.md), [open-tally-counts-later-ballots](open-tally-counts-later-ballots.md), [reused-id-late-vote](reused-id-late-vote.md),
  [tally-hides-ballot](tally-hides-ballot.md)
- **Rules and webhooks:** [aborted-poll-loses-answer](aborted-poll-loses-answer.md), [admitted-node-drops-answer](admitted-node-drops-answer.md),
  [answer-lost-at-shutdown](answer-lost-at-shutdown.md), [closed-connection-keeps-yes](closed-connection-keeps-yes.md),
  [evicted-promise-dropped](evicted-promise-dropped.md), [example-webhook-rounding](example-webhook-rounding.md), [failed-repeat-keeps-yes](failed-repeat-keeps-yes.md),
  [failed-webhook-requests](failed-webhook-requests.md), [false-deadline-events](false-deadline-events.md), [field-guard-fails-on-number](field-guard-fails-on-number.md),
  [first-notifications-lost](first-notifications-lost.md), [folded-comment-drops-condition](folded-comment-drops-condition.md),
  [kept-yes-ignores-later](kept-yes-ignores-later.md), [kept-yes-overrides-no](kept-yes-overrides-no.md), [late-ballot-reads-own-effect](late-ballot-reads-own-effect.md),
  [lowered-timeout-loses-answer](lowered-timeout-loses-answer.md), [notification-page-exceeds-proxy-limit](notification-page-exceeds-proxy-limit.md),
  [omission-cancels-promise](omission-cancels-promise.md), [policy-alias](policy-alias.md), [repeat-discards-answers](repeat-discards-answers.md),
  [restart-forgets-question](restart-forgets-question.md), [rule-arithmetic-rounds](rule-arithmetic-rounds.md), [rules-without-a-budget](rules-without-a-budget.md),
  [scheduled-value-lifts-cap](scheduled-value-lifts-cap.md), [unknown-type-mistakes](unknown-type-mistakes.md),
  [unrecorded-webhook-answers](unrecorded-webhook-answers.md), [v1-webhook-unpinned](v1-webhook-unpinned.md), [webhook-error-status-ready](webhook-error-status-ready.md),
  [webhook-outage-drops-late-ballots](webhook-outage-drops-late-ballots.md), [webhook-outage-hidden](webhook-outage-hidden.md),
  [webhook-poll-failure-hidden](webhook-poll-failure-hidden.md)
- **Manual votes:** [voided-manual-vote](voided-manual-vote.md), [ballots-list-oversized](ballots-list-oversized.md), [compaction-blocks-manual-votes](compaction-blocks-manual-votes.md),
  [costly-proposals-block-listing](costly-proposals-block-listing.md), [fast-clock-refuses-late-vote](fast-clock-refuses-late-vote.md),
  [forged-ballot-listing](forged-ballot-listing.md), [late-vote-replaced](late-vote-replaced.md), [lookup-without-fence](lookup-without-fence.md),
  [manual-vote-errors](manual-vote-errors.md), [manual-vote-full-disk](manual-vote-full-disk.md), [partial-page-drops-vote](partial-page-drops-vote.md),
  [readmitted-node-drops-votes](readmitted-node-drops-votes.md), [ready-without-epoch-request](ready-without-epoch-request.md),
  [recorded-manual-votes](recorded-manual-votes.md), [refused-submit-casts-ballots](refused-submit-casts-ballots.md),
  [removed-node-acknowledges-votes](removed-node-acknowledges-votes.md), [replaced-node-acknowledges-votes](replaced-node-acknowledges-votes.md),
  [second-late-choice](second-late-choice.md), [successor-casts-stored-vote](successor-casts-stored-vote.md), [token-votes-for-the-board](token-votes-for-the-board.md),
  [unknown-id-fails-manual-votes](unknown-id-fails-manual-votes.md), [wiped-node-drops-late-vote](wiped-node-drops-late-vote.md)
- **Signer:** [closed-signer-accepts](closed-signer-accepts.md), [signer-greeting-limit](signer-greeting-limit.md),
  [signer-journal-other-ledger](signer-journal-other-ledger.md), [signer-outage-fills-queue](signer-outage-fills-queue.md),
  [signer-restart-forced-recovery](signer-restart-forced-recovery.md), [signer-restart-stops-node](signer-restart-stops-node.md),
  [signer-signs-changed-choice](signer-signs-changed-choice.md), [start-does-not-wait-for-signer](start-does-not-wait-for-signer.md)
- **Governance:** [ceremony-check-hides-rules](ceremony-check-hides-rules.md), [dominant-member](dominant-member.md),
  [dry-run-misses-joint-dominance](dry-run-misses-joint-dominance.md), [ignored-threshold-and-withdrawal-exit-code](ignored-threshold-and-withdrawal-exit-code.md),
  [invalid-row-hides-dominance](invalid-row-hides-dominance.md), [node-joins-successor-member](node-joins-successor-member.md),
  [overridden-setting-in-force](overridden-setting-in-force.md), [readmission-hides-dominance](readmission-hides-dominance.md),
  [restart-approves-dominant-member](restart-approves-dominant-member.md), [reused-id-open-proposal](reused-id-open-proposal.md)

### Evidence

- **Votes:** [absent-holder-misses-vote](absent-holder-misses-vote.md), [agreeing-vote-comes-second](agreeing-vote-comes-second.md),
  [certificate-hides-double-vote](certificate-hides-double-vote.md), [expired-votes](expired-votes.md), [idle-cluster-forwards-votes](idle-cluster-forwards-votes.md),
  [idle-split-votes](idle-split-votes.md), [idle-window-hides-double-vote](idle-window-hides-double-vote.md), [ignored-offender](ignored-offender.md),
  [many-offenders](many-offenders.md), [nullify-backlog-hides-offense](nullify-backlog-hides-offense.md), [old-epoch-votes-circulate](old-epoch-votes-circulate.md),
  [fence-excuses-double-vote](fence-excuses-double-vote.md), [open-bugs-of-evidence-and-keys](open-bugs-of-evidence-and-keys.md), [replaced-connection-loses-vote](replaced-connection-loses-vote.md),
  [signatures-that-missed-the-detector](signatures-that-missed-the-detector.md), [unreached-proposals-never-meet](unreached-proposals-never-meet.md),
  [unreached-window-votes](unreached-window-votes.md)
- **Ballots:** [chain-conflict-lost-in-crash](chain-conflict-lost-in-crash.md), [changed-choice-offense](changed-choice-offense.md),
  [damaged-block-hides-changed-choice](damaged-block-hides-changed-choice.md), [damaged-block-stops-comparison](damaged-block-stops-comparison.md),
  [epochs-drop-held-late-record](epochs-drop-held-late-record.md), [escalated-aggregate-stops-nodes](escalated-aggregate-stops-nodes.md),
  [evidence-submit-reports-other-entry](evidence-submit-reports-other-entry.md), [excused-evidence-displaces-proof](excused-evidence-displaces-proof.md),
  [expired-ballots](expired-ballots.md), [expired-double-ballot-in-block](expired-double-ballot-in-block.md),
  [exported-offense-names-nobody](exported-offense-names-nobody.md), [fence-hides-offense](fence-hides-offense.md),
  [kill-erases-double-ballot](kill-erases-double-ballot.md), [late-conflict-with-recorded-ballot](late-conflict-with-recorded-ballot.md),
  [late-record-before-opening](late-record-before-opening.md), [late-record-id-prefix](late-record-id-prefix.md),
  [late-vote-accuses-rejoined-node](late-vote-accuses-rejoined-node.md), [missing-history-hides-late-record](missing-history-hides-late-record.md),
  [old-epochs-hide-ballot](old-epochs-hide-ballot.md), [overdue-ballots-hide-offense](overdue-ballots-hide-offense.md), [padding-hides-ballot](padding-hides-ballot.md),
  [pause-delays-offense](pause-delays-offense.md), [rejoin-excuses-changed-choice](rejoin-excuses-changed-choice.md),
  [replay-drops-double-ballot](replay-drops-double-ballot.md), [restart-hides-conflicting-ballot](restart-hides-conflicting-ballot.md),
  [restored-node-accused](restored-node-accused.md), [restored-votes-look-late](restored-votes-look-late.md),
  [sigterm-drops-closed-epoch-ballot](sigterm-drops-closed-epoch-ballot.md), [unrecorded-changed-choice](unrecorded-changed-choice.md)
- **Held signatures:** [claim-archive-attempt](claim-archive-attempt.md), [claim-checkpoint-clock-origin](claim-checkpoint-clock-origin.md),
  [claims-without-total-limit](claims-without-total-limit.md), [forged-sets-fill-budgets](forged-sets-fill-budgets.md), [later-claims-burst](later-claims-burst.md),
  [oversized-claim-log](oversized-claim-log.md)

### Disks and history

- **Torn writes and read errors:** [empty-ledger-id](empty-ledger-id.md), [full-disk-deletes-page-copies](full-disk-deletes-page-copies.md),
  [index-read-error](index-read-error.md), [read-error-drops-records](read-error-drops-records.md), [read-error-truncates-segment](read-error-truncates-segment.md),
  [sealed-segment-rewritten](sealed-segment-rewritten.md), [torn-block-page](torn-block-page.md), [torn-claim-page](torn-claim-page.md),
  [torn-journal-sector](torn-journal-sector.md), [torn-manifest-page](torn-manifest-page.md), [torn-segment-page](torn-segment-page.md),
  [unreadable-page-copy](unreadable-page-copy.md), [unreadable-sector](unreadable-sector.md), [unreadable-torn-page](unreadable-torn-page.md)
- **Damage and repair:** [damaged-manifest-pointer](damaged-manifest-pointer.md), [imitated-segment-frames](imitated-segment-frames.md),
  [interleaved-damage-stalls-repair](interleaved-damage-stalls-repair.md), [large-block-repair](large-block-repair.md),
  [lost-segments-stay-ready](lost-segments-stay-ready.md), [missing-index-manifest](missing-index-manifest.md), [mixed-release-repair](mixed-release-repair.md),
  [open-storage-faults](open-storage-faults.md), [page-repair-leaves-file](page-repair-leaves-file.md), [repair-leaves-temporary-file](repair-leaves-temporary-file.md),
  [repair-without-head](repair-without-head.md), [restart-forgets-damage](restart-forgets-damage.md), [scrubber-never-wraps](scrubber-never-wraps.md),
  [segment-lost-while-running](segment-lost-while-running.md), [stored-question-damaged-block](stored-question-damaged-block.md),
  [truncated-active-segment](truncated-active-segment.md), [unindexed-damage-drops-history](unindexed-damage-drops-history.md)
- **Checkpoints and backfill:** [backfill-denies-receipt](backfill-denies-receipt.md), [backfill-ignores-bootstrap-peer](backfill-ignores-bootstrap-peer.md),
  [catch-up-over-slow-links](catch-up-over-slow-links.md), [checkpoint-from-many-peers](checkpoint-from-many-peers.md),
  [checkpoint-without-proof](checkpoint-without-proof.md), [guest-checkpoint](guest-checkpoint.md), [history-fills-disk](history-fills-disk.md),
  [kill-drops-finished-backfill](kill-drops-finished-backfill.md), [large-block-fast-sync](large-block-fast-sync.md), [long-run-without-heads](long-run-without-heads.md),
  [ready-before-backfill](ready-before-backfill.md), [retention-drops-recent-entries](retention-drops-recent-entries.md),
  [retention-ready-before-backfill](retention-ready-before-backfill.md), [retention-wall-clock](retention-wall-clock.md),
  [second-checkpoint-crash-loop](second-checkpoint-crash-loop.md), [segment-scan-for-one-block](segment-scan-for-one-block.md),
  [upgraded-backfill-stalls](upgraded-backfill-stalls.md)
- **Backups and audits:** [archive-faults](archive-faults.md), [audit-drops-damaged-tail](audit-drops-damaged-tail.md),
  [audit-follow-faulty-node](audit-follow-faulty-node.md), [backfill-called-damaged](backfill-called-damaged.md),
  [backup-conflicting-remedies](backup-conflicting-remedies.md), [backup-in-run-without-heads](backup-in-run-without-heads.md),
  [backup-of-checkpoint-node](backup-of-checkpoint-node.md), [backup-of-lost-last-file](backup-of-lost-last-file.md), [backup-power-loss](backup-power-loss.md),
  [backup-reports-success](backup-reports-success.md), [backup-reseals-damaged-tail](backup-reseals-damaged-tail.md), [backup-shrinks](backup-shrinks.md),
  [backup-without-blocks](backup-without-blocks.md), [interrupted-backup](interrupted-backup.md), [overlapping-bucket-backups](overlapping-bucket-backups.md),
  [read-error-shortens-backup](read-error-shortens-backup.md), [short-segments-throttle-audit](short-segments-throttle-audit.md),
  [supplementary-character-in-path](supplementary-character-in-path.md), [unmounted-archive](unmounted-archive.md)
- **Indexes and receipts:** [query-indexes](query-indexes.md), [receipts-on-nodes](receipts-on-nodes.md), [record-index](record-index.md),
  [spread-ballots](spread-ballots.md), [value-history](value-history.md)

### Reads and tools

- **Values and lists:** [backward-list-needs-quorum](backward-list-needs-quorum.md), [busy-lists-disagree](busy-lists-disagree.md),
  [contradiction-outlasts-node](contradiction-outlasts-node.md), [corrected-table-times-out](corrected-table-times-out.md),
  [dry-run-on-changing-key](dry-run-on-changing-key.md), [history-mixes-two-states](history-mixes-two-states.md), [keys-mix-two-states](keys-mix-two-states.md),
  [keys-omits-due-value](keys-omits-due-value.md), [keys-split-atomic-proposal](keys-split-atomic-proposal.md), [list-ends-early](list-ends-early.md),
  [missing-history-denies-outcome](missing-history-denies-outcome.md), [old-head-shown-as-current](old-head-shown-as-current.md),
  [one-node-believed](one-node-believed.md), [one-node-stalls-a-loop](one-node-stalls-a-loop.md),
  [rotated-key-discards-honest-lists](rotated-key-discards-honest-lists.md), [scheduled-tables-time-out](scheduled-tables-time-out.md),
  [scheduled-values](scheduled-values.md), [short-pages](short-pages.md), [stale-value-during-verification](stale-value-during-verification.md),
  [tally-denies-held-proposal](tally-denies-held-proposal.md), [unconfirmed-lists](unconfirmed-lists.md), [unproved-lists](unproved-lists.md),
  [wrong-dry-run-forecasts](wrong-dry-run-forecasts.md)
- **Verifiers:** [genuine-receipt-called-invalid](genuine-receipt-called-invalid.md), [head-option](head-option.md), [long-epoch-chain](long-epoch-chain.md),
  [page-lacks-signature-check](page-lacks-signature-check.md), [unrelated-file-verdict](unrelated-file-verdict.md),
  [verifier-json-bidirectional](verifier-json-bidirectional.md), [saved-read-plain-tree](saved-read-plain-tree.md)
- **Clients:** [client-backlog-drains-slowly](client-backlog-drains-slowly.md), [client-failover-gaps](client-failover-gaps.md),
  [connection-pool-race](connection-pool-race.md), [deadline-waives-confirmation](deadline-waives-confirmation.md),
  [dispatcher-journal-of-other-ledger](dispatcher-journal-of-other-ledger.md), [dispatcher-large-response](dispatcher-large-response.md),
  [dispatcher-locks](dispatcher-locks.md), [dispatcher-polling](dispatcher-polling.md), [epoch-chain-refetched](epoch-chain-refetched.md),
  [failover-burst-refused](failover-burst-refused.md), [operator-commands](operator-commands.md), [rate-limited-polling](rate-limited-polling.md),
  [refusals-in-a-slow-period](refusals-in-a-slow-period.md), [refusals-without-a-judgment](refusals-without-a-judgment.md), [slow-download](slow-download.md),
  [stale-idle-connections](stale-idle-connections.md), [stream-transitions](stream-transitions.md)
- **HTTP API:** [chunks-to-http-1-0](chunks-to-http-1-0.md), [event-streams-exhaust-heap](event-streams-exhaust-heap.md), [events-ignore-period](events-ignore-period.md),
  [long-chain-exhausts-heap](long-chain-exhausts-heap.md), [readable-api-key](readable-api-key.md), [reader-budget](reader-budget.md),
  [renewed-certificate](renewed-certificate.md), [tls-key-mismatch](tls-key-mismatch.md), [unknown-query-parameters](unknown-query-parameters.md)
- **Commands:** [foreign-archive-url](foreign-archive-url.md), [damaged-startup-cache](damaged-startup-cache.md), [interrupted-commands](interrupted-commands.md), [locales](locales.md), [mistyped-id](mistyped-id.md),
  [node-of-another-ledger](node-of-another-ledger.md), [paused-node-skips-warning](paused-node-skips-warning.md),
  [repeat-warns-of-cancellation](repeat-warns-of-cancellation.md), [unchecked-arguments](unchecked-arguments.md),
  [unknown-result-without-id](unknown-result-without-id.md), [unsynced-output-files](unsynced-output-files.md), [withdraw-ignores-outcome](withdraw-ignores-outcome.md),
  [withdrawal-reported-unknown](withdrawal-reported-unknown.md)
- **Proposal files:** [altered-keys-and-json-strings](altered-keys-and-json-strings.md), [currency-prefix](currency-prefix.md), [ditto-marks](ditto-marks.md),
  [file-dry-run-fields](file-dry-run-fields.md), [integer-value-and-version](integer-value-and-version.md), [localized-dates](localized-dates.md),
  [misjudged-spreadsheet-cells](misjudged-spreadsheet-cells.md), [misread-tables](misread-tables.md), [number-with-unit](number-with-unit.md),
  [open-schedule-cancelled](open-schedule-cancelled.md), [partly-invalid-file](partly-invalid-file.md), [proposal-tables](proposal-tables.md),
  [rows-after-a-failure](rows-after-a-failure.md), [split-number-with-unit](split-number-with-unit.md), [split-row-with-empty-cell](split-row-with-empty-cell.md),
  [stray-quote](stray-quote.md)
- **Explorer:** [browser-verifier](browser-verifier.md), [explorer-banned-weight](explorer-banned-weight.md), [explorer-behind-http-proxy](explorer-behind-http-proxy.md),
  [explorer-cached-fetch-failure](explorer-cached-fetch-failure.md), [explorer-cancelled-atomic](explorer-cancelled-atomic.md),
  [explorer-clipped-schedule](explorer-clipped-schedule.md), [explorer-hidden-stale-notice](explorer-hidden-stale-notice.md),
  [explorer-key-mixes-two-states](explorer-key-mixes-two-states.md), [explorer-lists](explorer-lists.md), [explorer-misaligned-values](explorer-misaligned-values.md),
  [explorer-proved-reads](explorer-proved-reads.md), [explorer-rounded-chart](explorer-rounded-chart.md), [explorer-spaces-and-escapes](explorer-spaces-and-escapes.md),
  [explorer-wrong-answers](explorer-wrong-answers.md)
- **Monitoring and deployment:** [alerts-for-replayed-events](alerts-for-replayed-events.md), [ballots-alert-after-deadline](ballots-alert-after-deadline.md),
  [blocked-log](blocked-log.md), [blocked-receiver](blocked-receiver.md), [deployment](deployment.md), [mirror-cycle-stays-ready](mirror-cycle-stays-ready.md),
  [peer-health](peer-health.md), [ready-while-behind](ready-while-behind.md), [ready-without-quorum](ready-without-quorum.md),
  [shutdown-reports-failure](shutdown-reports-failure.md), [source-withholds-heads](source-withholds-heads.md)
- **Tests:** [emulator-jvm-crashes](emulator-jvm-crashes.md), [explorer-test-race](explorer-test-race.md), [failed-segment-sync](failed-segment-sync.md),
  [fast-sync-scenario](fast-sync-scenario.md), [heaviest-paused-under-load](heaviest-paused-under-load.md), [intermittent-tests](intermittent-tests.md),
  [simulated-old-journal](simulated-old-journal.md)
