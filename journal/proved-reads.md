# Serving proved reads

## Problem

The [map of values](value-map.md) had a prover and two verifiers, and nothing served them. One faulty node could still answer `value` with a replaced version under the newest head, and two could confirm a false list.
One proof is also not one answer: a list has pages, a past value needs the history, and a governance key can be overridden under another key.

## One reader for three sources

`ValueReader` turns queries into an answer, and asks a source for each. The client's source fetches and verifies, the offline verifier's replays a file, and a node's own reports use its prover. So a saved read is just the proofs
in the order of the questions, a truncated file runs out of proofs, and no rule exists twice. The reader blocks, on a virtual thread; a chain of futures would have needed a second version for the other two sources.

The client may not depend on the ledger module, so the comparison of a governance value with a snapshot moved to `core.reads`. The alternative, a node's word marked as reported, would have left the weights unproved.

## What "now" means

A scheduled version can start between the head's time and the request.

| Option | Flaw |
| --- | --- |
| The client passes its clock | A wrong clock gives a wrong value with exit code 0 |
| The node passes its clock | A faulty node shows a scheduled value early, or the client checks it against its own clock, and refuses honest nodes if that is behind |
| **The head's time. A node that sees a due version first waits for a block.** | Chosen. The wait is up to 5 s if the idle ledger has just written an empty block, and otherwise one commit. |

With `--allow-stale` no block may come, so the client's clock is the only one. A control room that is cut off still gets the tariff that was scheduled for this hour.

The default maximum age is 30 s, and a node refreshes a head at half of it. So readers make an idle ledger write one empty block per 15 s, and a client's clock may be off by 15 s without any refusal. A plain `GET /v1/head` writes nothing.

## All pages at one header

| Option | Remark |
| --- | --- |
| Pages at rising heads, rolled back through the histories | Stateless, but a history request for each key that changed, and the same logic in each verifier |
| A snapshot of every recent height | Every node pays in every block for a rare read |
| The store's existing snapshot | It flushes the buffers and syncs the block log, for each read |
| **A snapshot of the buffers and of RocksDB, kept on demand** | Chosen. It takes no flush. A node keeps 4, for at most 60 s. |

A kept view holds its version of the tree (up to 24 MiB) and two write buffers. New lists displace only views that no second page has used, so single-page readers cannot starve a long list. Four long lists at different heights make a fifth
start again, until one ends. A history needs no view, because its lower versions never change.

## Schedules

`keys` prints each key's scheduled values. A proof per start time would be up to 400 requests per key, and the history holds whole atomic proposals. So a `keys` query can ask for the later periods of each leaf, with their paths to the
existing `earlier_root`. Nothing hashed changed. Each counts as 1 KiB toward the page, or 1,000 keys with tiny values would give 100 MB of JSON.

## Several URLs

One proof suffices, but a replay within the maximum age is valid too. The client still asks every URL and takes the highest head, as before, at the price of one read per URL. Only the warning of `propose` takes the first proof.

## What the tests found

- Two colluding nodes could refuse `head` with `not_found`, and the command exited with 1. The same refusal of a proved value's receipt would have looked like an absence to `getValue`. A refusal of these reads now counts against its node.
- That made a wrong genesis wait for the timeout. `bad_request` from every reachable node now ends the call.

## Limits

- `history` reads all versions above the printed ones, and a value at a past time all versions above its own. A node's index could find that version at once, but nothing would prove that no higher one has an earlier time.
- A key that was scheduled before the upgrade can have `has_unknown_versions`. Until its scheduled version starts, a node that has pruned its history cannot prove its value in force.
- With a trusted head, the ledger size at which its epoch starts comes from the closing head before it, which earlier keys signed. It only decides whether a governance change is still pending.
- `/v1/values`, `/v1/keys`, `/v1/history` and `/v1/schedules` remain, as one node's report. The search by `contains` has no proof, since it would need every key.
