# Reads behind a long chain of epochs stopped a node

## How it showed

A model-run test of limits made 300 epochs with 596 node changes each. Sixteen anonymous requests for `/v1/head` then ended a node with `OutOfMemoryError`.
A single one got 429 on an idle node, at every retry, and so did a default receipt.

## Cause

Every proof read all of its transitions into a list, and then into one JSON array. The head and the epoch did so on the request's own thread, outside the limit of two queries.
An abridged answer was cut only after the whole chain was read. The limit on unsent bytes refuses a body above 64 MiB, which the chain reaches at about 90,000 node changes.

## Options

| Option | Result |
| --- | --- |
| Run both routes as queries | Two such bodies still fill the heap at three times the length, and the 429 stays |
| Refuse a long unabridged list with a final error | A plain `curl` could no longer fetch a receipt that verifies from the genesis |
| Serialize to the socket on the request's thread | Bounded memory, but up to 30 threads of normal priority would encode at once |
| **Read transitions on access, and encode a long list in chunks, each as a query** | Chosen |

## Fix

`TransitionRange` is a list that reads a transition when it is accessed, and proofs keep it uncopied. An abridged answer reads its page and the last transition.
For an unabridged list above one page, `ProofBody` encodes the rest of the proof with a placeholder, and then 128 KiB of transitions per query. Such a response holds 2 MiB of the
unsent bytes until it ends, so one address has at most 31 at once. A stream without the header refuses a bundle whose transitions exceed 64 MiB.

## Cost

A long list is sent with chunked encoding, and its first page is read twice. A head or an epoch with any transition takes a turn as a query, and so can get 429 behind an address's other queries.

## Tests

`ProofBodyTest` and `LongEpochChainTest`.
