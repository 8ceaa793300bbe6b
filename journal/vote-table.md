# One table of consensus votes

**Problem.** Each epoch had its own exchange of votes, with separate stores for early votes, unchecked votes and later epochs, and three limits in bytes over them.
A closed epoch had to be reopened. Only 512 old votes and certificates stayed per epoch, so 400 proposals [displaced a vote](expired-votes.md) before the conflicting one came.
Keeping more meant repeating them in each generation of the log.

## Options

| Option | Remark | Verdict |
| --- | --- | --- |
| Larger limits in memory | 4,096 old votes had already failed the bound on the log | No |
| Every vote as a row | A collector gets 20,000 a second, an estimated 3 MB/s of writes on one core | No |
| Aggregate the votes of a statement | They are unverified, and one invalid signature spoils the sum | No |
| Every certificate for ever | About 400 bytes per block at 600 nodes | No; the finalizations are stored anyway |
| One row per window in the ledger's store, with memory as its cache | One write per window, without a sync of its own. It needs no new kind of file, and works in the simulator. | Chosen |

Statements conflict only within a window, so one read finds everything that a late vote can conflict with. The key is epoch and window, which removed the exchanges and the reopening.
A row omits the votes that its certificates include. At 600 nodes it has an estimated 13 kB on a follower and at most about 170 kB on a collector.

The table is bounded by its number of windows, 2,048, and not by bytes. Under a bound in bytes, late votes of faulty nodes could displace old rows.
An older vote is compared with the stored finalizations, after a binary search. An honest node sends one only if it resumes after that many windows.

A second vote of one kind and view is no longer kept, since it has already proved its offense. That halves what faulty signers can place in the active windows.

The rules for forwarding are unchanged, and the tests of the old exchange about votes pass on the table with their timings.

## Nullifications

A finalization of a skipped view conflicts with the nullification that skipped it. A node writes the lowest nullification of each window when it arrives, so it is durable with the next block.
A node that was down lacks those of its absence, so the route for them promises nothing. Two branches that have different blocks in one view, of which only one has its own finalization, still name nobody.

## What failed

- After a power loss the log can hold votes of an epoch that the ledger lacks. The first version dropped them, and 15 of 150 seeds of `HolderCrashScenario` lost their proof. They now wait for their epoch, and no seed fails.
- A forged forwarded vote created its window before the check of its signature, so a flood filled the memory with empty windows.
- Each maintenance run raised the threshold of the next eviction, so votes that arrived at under 16 MB/s never met the limit of 64 MiB. A node held 175 MB in `EvidenceCostTest.theVotesOfPastWindowsHaveATotalLimit`.
- The package was to shrink from 4,650 lines to 1,800. It has about 3,050: 1,400 for votes, 1,000 for records and 650 for the log and the entry point.
