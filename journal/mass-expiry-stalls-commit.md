# A mass expiry of atomic proposals stalled the ledger

## How it showed

A model-run test of limits let 3,600 to 12,000 proposals of 2,048 changes expire or be rejected together. The ledger stalled for one to two minutes, at up to 1.7 GB resident.
In the same test, 140 slow stream readers of 400 such decisions took a node to 1.3 GB.

## Cause

The rules charge 1 for an outcome other than `passed`, and read no proposal for it. The commit then read each one, and wrote a posting per key, all for one final block.
A stream's queue held each decoded entry, which takes 80 KB at 2,048 changes.

## Options

| Option | Result |
| --- | --- |
| Charge an expiry by its changes | Needs a rules version |
| Post the keys when the proposal opens | The entry's chunk is not known then |
| Write the postings later, in the background | Searches need a marker for the meantime anyway. It can be added to the next option. |
| **Beyond a budget, mark the chunk as holding any key** | Chosen |

## Fix

A block reads at most 32,768 changes and 16 MiB of proposals that did not pass. It indexes the rest from their terms, by member, type and outcome, and posts `ANY_KEY_TERM`.
A search by key accepts that term too, and a page ends after 40 MiB of proposals that did not match. `ReceiptQueue` keeps an entry only if it has at most 8 changes.

Four nodes on four cores, with 3,600 proposals of 2,048 changes and one deadline; one run each:

| | Before | After |
| --- | --- | --- |
| An unrelated proposal at the deadline | 42.1 s | 1.8 s |
| Peak resident memory | 827 MB | 652 MB |
| A search for one of their keys | 19.6 s, in one request | 9.8 s, in 9 pages |

The slow readers were not run again.

## Cost

A search by key without `outcome=passed` reads those proposals, whatever the key. A key's history does not. A search checks a second term in chunks that lack its key.

## Tests

`MassExpiryTest`, and `ReceiptQueueTest.holdsNoEntryWithManyChanges`.
