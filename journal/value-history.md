# Values by time, and reports

## Problem

With effective times, the value in force is the highest version whose time has come. Those times need not rise with the version, and the
ledger grows by 200 million entries a year. The state held only each key's last value, and the index could search only forward by ledger index.

## Where the versions live

| Option | Cost | Result |
| --- | --- | --- |
| A state row per version | The state, and each checkpoint, grows with the ledger | Rejected |
| The scheduled versions in the key's row | Up to 16 KiB each, without a bound; it still cannot answer for the past | Rejected |
| An index row per version, by key and time | A second row per decision, against 1.4 in all today, and a range deletion whenever a version precedes earlier ones | Rejected |
| An index row only per version with an effective time | Nothing for other decisions, and old data needs no new index | Chosen |

Versions without an effective time come into force in ledger order. A binary search over block times turns a time into an index, and a
backward search finds the key's last such entry before it. The answer is the later of that entry and the newest dated row whose time has come.
The key's state row holds the entry time and the effective time of its highest version, in 8 or 16 more bytes. That answers the usual query
and a policy's "last change" with one read, also on a pruned node. Rows of rules version 1 have no time and keep their bytes.

A query for the past skips one 8-byte row per later dated version of its key. That is linear, but a year of hourly tariffs is 8,760 rows.

A retroactive time counts as signed. Taking the later of the passing and the effective time would keep past answers fixed, but would
make a backdated tariff, which cooperatives do pass, impossible to query.

## Newest first

The write buffers and the store scan only forward. Adding reverse iteration to each layer was the obvious way. Reading forward in ranges that
double from 128 entries up to a chunk, and skipping chunks by point reads of their postings, needed no change below the search. A page stays in
ledger order, so both verifiers check it unchanged.

An entry has one 48-bit search tag, and a proposal of several changes has many keys. The unused fourth value of the tag's kind bits marks such an
entry as a candidate for every key and type, and its postings name them all. The index format is otherwise unchanged.

## Reports

| Option | Result |
| --- | --- |
| Running counts per member in the index | Rejected: constant time, but unverifiable, without filters, and late ballots would rewrite old counts |
| A receipt per decision | Rejected: up to 600 signature checks each |
| Pages of entries with one character per node | Chosen. The entry's `ballots_hash` proves the counted ballots with one hash. |

Counting node ballots would give a member with 20 nodes 20 times the participation. A member
gets one choice per decision, and `split_count` and `dissent_count` keep a minority among its nodes visible.

Ballots are read per entry, and cost about seven times as much as the entry itself with four nodes, so such a page holds 250 entries.
After its first entry, a report drops the start time from its query. With it, the client must accept a gap before every page.

## At 20 million entries

Four nodes ran on a ledger of 20,000,917 entries and 13 GB. The machine was overloaded, so the times are no figures. Each query ran three times:
the newest page, a rare and an absent key newest first, a period in the middle, an ID prefix, the value of a hot and of a rare key at a past time,
a scheduled key, and keys by prefix. All were within a factor of about ten of the newest page; none scans the ledger. Reports of 3,123 and
180,489 decisions differed in time by less than their sizes. A search for part of a key does scan keys, 50,000 per page.

## Proofs from a backup

A backup holds blocks and no index. A second implementation of receipts over one scan would be faster, but would repeat the rules for ballots,
carried proposals and Merkle paths. `extract` executes the blocks into a scratch ledger without checking signatures, uses the node's own archive
code, and verifies the proof before it writes it. The first run takes time and disk in proportion to the backup; `--cache-dir` makes later ones incremental. On the ledger of 20 million entries, the first run took minutes and the second about a second.
