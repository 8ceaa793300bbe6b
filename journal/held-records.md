# Records that no block holds

**Problem.** Execution finds a contradiction only among the records that blocks hold. An offender can hand its second choice to a node that does not lead.
Release 0.3.0 searched the stored chain for each such choice, which took 270 to 400 ms of every second at 600 nodes without an offender
([the cost of the search](history-search-cost.md)). A leader at the peak receives about 7,200 records a second, and nearly all are honest and final within 300 ms.

## Releasing an honest record

| Option | Cost at a leader | Verdict |
| --- | --- | --- |
| Compare each record with the tallies after a second | A lookup per page. Under delayed votes a record spans about 60 pages, so an estimated 430,000 lookups a second. | It grows when votes are late |
| Match each committed record with its signers' held ones | Independent of the pages. 0.9 to 1.7 us for the insertion, match and removal, in a loop over 600 signers with records of 250 scattered choices: about 1% of the core. | Chosen |

The same steps took 11 to 15 us per record in a simulation of 200 nodes at 3,000/s, in wall time, on a loaded machine, with cold caches and only 80,000 records.
In those runs, with unanimous and with delayed votes, no record was ever checked or forwarded.

Matching alone had a hole. A block skips a ballot past its deadline, so an offender could attach its second choice to a record that counts.
Execution now reports the records that may have such a ballot, and those stay for the comparison.

## A record that stays

| Option | Verdict |
| --- | --- |
| Always look up the counted record | It reads blocks for each delayed honest record |
| Forward what can count, and compare the rest with the tallies | Chosen. Forwarding also gives the stronger result: execution blames across a fence, and a pair does not. |

Forwarding was not enough for two cases. An offender that leads an idle cluster drops its forwarded records, so the holder escalates them.
Two records past their deadline never reach a block, so each goes to four nodes that the voter number draws by weight. The release used the same 12 nodes for all signers.
With 600 holders in a backlog, each of those would get an estimated 1,200 messages a second.

All of this runs within a fixed budget per 500 ms, so a backlog adds no work. The first version still read blocks without end: records that wait for the budget lose their pages, and each then needs the index.
Those reads now stop with the retention period (`EvidenceCostTest.readsForRemovedPagesEndWithTheRetentionPeriod`).

An abandoned anchor makes an honest record differ from the tally. The hashes of the last 1,024 blocks identify it without a read.

## A full quota

| Option | Padding before the record | After it | On both sides |
| --- | --- | --- | --- |
| Refuse the newest | Hides it | Proved | Hides it |
| Drop the oldest | Proved | Hides it | Hides it |
| Drop the newest of the lowest priority, after comparing the arrival with the held ones (chosen) | Proved | Proved | Hides it only at the same or a higher priority |

A priority can cost one assessment of the record. An honest relay of 24 signers can exceed its total under delayed votes, so that limit only refuses; the relay holds those records itself.
Its total was 1 MiB, then 512 KiB. Together with the pool's copy, each exceeded the bound of `ExtremeFieldTest`, so it is 256 KiB.

## A backlog on 600 real nodes

Both measurements above had at most a few records per signer. On 600 real nodes with 36,000 late records, the holder took 40 to 45% of a leader's replica thread.
So the first version was itself a path that costs more when it is late.

| Step | First version | Now | CPU time now, for 600 signers with 60 records that arrive three times |
| --- | --- | --- | --- |
| An arrival | Scanned the signer's records, and sorted them at a full quota | Hash lookups and running byte counts | 0.5 to 0.9 us |
| A commit | Scanned the signer's records | A lookup by the message's hash | 1.1 to 1.7 us per record |
| Selecting the due records | Scanned all records every 500 ms | A queue per sender, by due time | 0.7 to 0.9 ms, twice per run |

Each holder also forwarded 32 records a second that their signers were resending anyway. With due records of 16 senders it now forwards 2 a second, and computes no priorities.
A node's own late ballots were no usable signal, since leaders record heavy nodes first. The price is that 16 faulty nodes can slow a holder's forwards to that rate.

## Wrong guesses

- A message's epoch was taken to be a valid counter. One above 2^53 stopped the receiver; the mutating adversary found it.
- The log queued a closure per arrival until its next write, so a flood added 12 objects per message. It now keeps a set, from which a dropped record leaves.
