# Proved reads in the explorer, `verifier-js` and the dispatchers

**Problem.** The explorer showed whatever one node said about a value, and `dispatcher.mjs --once` ended with 0 at any signed head, however old, or at
a node's word that the ledger had no block. `verifier-js` checked one page of a proof, so it called the first page of a longer list valid, and could not read a
saved read of several proofs.

## One reader for files and nodes

A file is checked synchronously, and a node is asked asynchronously.

| Option | Result |
| --- | --- |
| An `async` reader | Not built. `verifyProof` and all its callers would become asynchronous. |
| Two readers | Not built. The order of proofs is part of the file format, and would be written twice. |
| A generator that yields the proof it needs | Chosen. `saved-read.js` resumes it with a file's proofs, and `NodeReader` with a node's. |

`saved-reads.test.js` saves reads with the commands, and requires the same JSON and exit code from both verifiers, also for edited files.

## What "proved" rests on

A proof against the genesis that the same node supplied shows nothing, since the node can invent both. So the mark needs a hash that the user entered. It is stored on
a page of its own: the Verify page also takes the hashes of other ledgers, which would have broken the Keys page.

The node still serves the code. No page can check its own code, and the docs say so.

## Searches and histories

- The map is ordered by key, so a proof that no other key contains a text is the whole map. The node names the matches, one batch proves their values, and the page calls the selection reported.
- A status depends on all higher versions, so a later page of a history reads them again. The limit is 10,000 versions.
- The key page reads the value first, and drops the versions above it from the history. That replaces the comparison of two answers and its error "The key changed between two requests", and a pruned history no longer hides the value.
- The explorer does not test governance keys for overrides. That costs one request per weight on every update, and the page says "Last decided" anyway.

## Found on the way

"Verify in this browser" and `propose.mjs` accepted the valid receipt of another proposal. Both now compare the proposal ID.

None of these costs was measured.
