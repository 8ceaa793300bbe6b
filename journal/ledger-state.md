# The ledger state

This entry describes rules version 1. [open-proposals.md](open-proposals.md), [deadlines.md](deadlines.md) and
[quotas.md](quotas.md) replace its search by ID, its carry-over, its expiry and its caps.

## Problem

Every node executes every block on one core, on top of unfinalized ancestors that may be abandoned. Up to a million
proposals can stay open for 30 days, a restart must be quick, and a node should fit in 256 MB.

## Structure

- Rows are read through one overlay per unfinalized block, then from the store. A commit empties the overlay.
- Batch summaries are in persistent maps, so a block copies only the paths that it changes.
- Proposal bodies are not copied into the state. An open batch reads them again from its opening block, behind a cache.
  Copying would write about 400 B more per proposal, and keeping them in memory would take about 400 MB after a stall of
  30 s at 20,000/s (both estimates). The price is that pruning and checkpoints must keep those blocks.
- There is no index from proposal ID to batch. A withdrawal scans 8 B per open proposal instead.
- Expiry needs no state per proposal: the block time of the third most recent distinct leader is one bound for all.

## Cost per block

`StateMachineBenchmark`, 300 proposals, on RocksDB, thread CPU time of `execute`. The machine was shared, so the
unchanged decoding step is given as a control.

| Version | Load average | Decode | Execute, 600 distinct sheets | Execute, one aggregate |
| --- | --- | --- | --- | --- |
| One row and one read per opened ID, one read per key version | 52 | 0.9-1.0 ms | 7.7-9.1 ms | 7.0-7.7 ms |
| IDs and versions in memory, sweep at half the rate | 112 | 0.7-1.0 ms | 3.8-5.5 ms | 3.6-4.4 ms |
| The same, with UTF-8 lengths from the JDK's encoder and later changes to storage | 25 | 0.6-0.9 ms | 2.4-3.7 ms | 2.1-2.4 ms |

The three changes of the second row were measured together. A profile of a follower before them gave, per proposal, 8 us for the version
read, 4 us for the ID read and 5 us for the sweep.

Wrong guesses:

- That a RocksDB read costs 2 to 3 us and so needs no cache. Behind JNI, with a 16 MB block cache, it cost 4 to 8 us.
- That the tally would dominate. 600 sheets of 300 choices, with the 300 ballot hashes, cost about 1 ms.

Opened IDs with a deadline within 120 s are kept in open-addressing tables, one per 4 s of deadlines, and rebuilt at a
start from one list row per block. Memory thus follows the rate and not the longest deadline; later deadlines still get a
row. A Bloom filter would have saved the read but not the row. A table holds 116 bits of the ID, so the rule itself was
changed to compare only those: if memory and store compared different things, a collision would split the nodes.

## Rules that the first design left open

| Question | Choice | Reason |
| --- | --- | --- |
| Withdrawal and deciding ballots in one block | The ballots decide first | Every outcome then counts the same records, and no withdrawn entry shows a passing weight |
| Who may withdraw after a key rotation | The member's current key | A key is rotated because it leaked |
| A proposal carried over after its deadline | It gets three leaders after the re-opening | The boundary voided its ballots |
| Whom a later sheet of a group is charged to | Any one signer that gains a ballot | One signer at its cap must not keep the group out |
| JSON check | Our own grammar check, compared with Jackson in a test | Block validity must not change with a library's version or limits |

Expiry first needed three leaders in every case. The simulator found that with weights 10,000, 10,000, 10,000 and a small
one, and a heavy node down, the third leader's turn takes minutes to hours. Two leaders now suffice if they hold more
than half of the weight, which makes one of them honest.
