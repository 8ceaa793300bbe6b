# One padded log in place of four repairs of torn pages

## Problem

An append rewrote the page that held the previous records, so a torn write could destroy synced ones. Each log had its own repair: a
[doublewrite file](torn-journal-sector.md) for the journal, and [page copies](torn-block-page.md) for the blocks, the claims and the segments. Each repair cost a second sync,
and each had its own rule for an [unreadable copy](read-error-drops-records.md). Four bugs were open:

| Bug | Cause |
| --- | --- |
| One torn sector stopped every start | Linux fails the whole folio, up to 32 pages. The repairs expected one page, and so did the tests' injector. |
| A start overwrote a segment's page copy that it could not read | [It passed for a torn one](unreadable-page-copy.md). |
| A crash after the pending claims were replaced, and then a read error, dropped synced claims | That path synced without a new copy. |
| With an unreadable doublewrite file, a zeroed last page of the journal looked intact | Nothing else marked the synced end. |

## Options

Padding each sync to a page removes the cause, but loses something that the second sync gave. A last append that is invalid or unreadable is either torn,
and must be dropped, or synced, and must not be. For the journal, a wrong guess is a rollback.

| Option | Syncs | A bad page in the last synced append | Verdict |
| --- | --- | --- | --- |
| Patch the four repairs | 2 | Repaired | Keeps the cause |
| Pad only | 1 | Dropped silently | Weaker than 0.3.0 |
| Pad, and write an unsynced marker after the sync | 1 | Detected after a kill, dropped after a power loss | Weaker than 0.3.0 |
| Pad, and write each append twice | 1 | Repaired | Doubles the 2 MB/s of blocks at the peak |
| Pad, and add one parity page | 1 | Repaired | Used |

Only the first and the last were built. Each page has a header with a checksum, a salt and the extent of its append. So a reader continues after any damage,
bytes that a member chose cannot imitate a record, and a file can be reused. `AppendLogReader` has the three rules for bad pages.

A start never continues a file. It copies the records to a new one, which replaces four mechanisms: the truncation of a torn tail, the rewrite after a failed sync,
the replacement of a file with a bad sector, and the conversion of the old formats.

`PageReader` repeats a failed read page by page, with `O_DIRECT` and then without. That confines a folio's error to its page, and hides an error that occurs once.
It reaches `ExtendedOpenOption.DIRECT` by reflection, because javac's warning about that class cannot be suppressed and the build fails on warnings.

## Measurements

One append and its syncs on ext4, as p50 / p99 in ms. Each run has 1,200 appends after 300 to warm up. The versions ran alternately, on 3 cores of a machine with a load average of 8.

| Append | `12e01976` | Padded log |
| --- | --- | --- |
| Journal, four votes | 0.29 / 0.77, 0.35 / 1.92, 0.32 / 1.54 | 0.17 / 0.96, 0.17 / 0.83, 0.21 / 0.85 |
| Block of 1 kB | 0.45 / 0.84, 0.56 / 1.22, 0.48 / 1.45 | 0.18 / 0.72, 0.16 / 0.71, 0.19 / 0.86 |
| Block of 147 kB | 0.56 / 1.22, 0.67 / 1.29, 0.59 / 4.42 | 0.28 / 0.61, 0.29 / 0.81, 0.30 / 0.89 |

An append occupies at least 8 KiB until its log is replaced or pruned. With the zeros that extend a file it writes 16 KiB, where a page and its copy took 12 KiB.

The first version overlooked how often the claims are synced. On four nodes at 65 blocks a second, a node's claims reached 163 MB, against 3.6 MB with `12e01976`.
A claim file is now rewritten when it exceeds 8 MiB plus four times its chunks, and the last 80 s of the same run peaked at 26 MB. Fewer syncs were rejected, since a claim that waits in memory is lost in a kill.

## The segments stay unpadded

This is computed, not measured. At 7 decisions a second of 1,231 B, a ledger grows by 8.6 kB/s, and syncs at least twice a second.

| Segment format | Added | Over ten years, to 2.5 TB |
| --- | --- | --- |
| Half a page of padding per sync | 4.1 kB/s, 48% | 1.2 TB |
| With the parity page | 12.3 kB/s, 143% | 3.5 TB |

Compaction could remove the padding from sealed files, but would then write the ledger twice, and backups would have two formats. No vote waits for a segment's sync.
So the segments keep their two alternating page copies, and each copy is now a padded log of one record. A torn copy is then skipped, one bad page is repaired,
and anything else stops the start before it overwrites the copy.

One more loss was suspected there by reading, and the shared suite showed it. With a torn last page and an outage of the pages before it, the record across that boundary was whole neither in the
orphan nor in the repaired file. A start now stops if it needs the copy and several pages up to it are unreadable.

## Limits

- Two pages of the last synced append that are both bad, one of them readable, look like a torn write. That equals a rollback of the disk, which the restart rules cover.
- A power loss that leaves two sectors of its append unreadable and all others intact stops the start. So can one sector on a file system with large folios and no `O_DIRECT`.
- A disk that tears more than the 4 KiB pages that it writes can damage the previous append. The parity page covers one such page.
- The errors in all tests come from a preloaded library, not from a device.

## Tests

`DurableLogTest` runs against every `LogType` and knows no format. Its injector fails a page, a folio, a folio once, or a folio also for `O_DIRECT`.
On `12e01976`, 42 of its 55 cases failed, among them each bug of the first table. That count overstates the old bugs: several cases tear every page that an append changed,
and the old code wrote a log and its copy one after the other. `LegacyLogTest` opens files that `12e01976` wrote, intact, torn and with read errors.

## An external check that no longer reached its case

The reproduction of an unreadable segment sector stopped at two preconditions. It counts the files in `segments/`, which now also holds `synced-height`. And its library fails only `read`, so the
retry with `O_DIRECT` and `pread` got the true bytes, and the node answered correctly at once. A copy that counts only segment files and also fails `pread` passes both of its checks.
