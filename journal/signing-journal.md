# Signing journal and block log formats

These are the formats up to 0.3.0, which a start still converts. The [padded log](append-log.md) has replaced them.

## Problem

Every vote waits for a journal sync. After a restart the node must tell two kinds of damage apart:

- A torn last write. Its signatures never left, so dropping it is safe. Treating it as corruption
  would deadlock a cluster that lost power everywhere, because no node could resume.
- A damaged synced record. Its signature did leave, so dropping it could cause a double vote.

A length and a checksum cannot separate the two for the last record: both fail the checksum.

## Options

Time per 400 B write and `fdatasync` on ext4, as p50 / p99 in ms, three runs on a loaded machine:

| Option | Time | Bit flip in the last record |
| --- | --- | --- |
| Append checksummed records | 0.48 / 2.9, 0.42 / 2.1, 0.41 / 1.8 | Looks torn: unsafe |
| Then sync a header with the length | 0.64 / 3.0, 0.57 / 2.4, 0.63 / 3.5 | Detected |
| Overwrite zero padding with hex lines | 0.29 / 1.7, 0.27 / 0.9, 0.31 / 1.4 | Detected |

The third is used. Each hex digit and the newline has at least two bits set, so a bit flip never
yields a zero byte. An interrupted write always leaves zeros or the end of the file in its line,
whichever of its sectors persisted. Base64 would be smaller, but one flip turns the newline into `J`,
which would make a synced line look unfinished. Hex doubles records of a few hundred bytes, which
does not show in the sync time.

Loading always rewrites the file through a rename. That makes the repair atomic, and closes a subtler
hole: after SIGKILL a record can be readable from the page cache but unsynced, and the signer would
repeat that signature without writing again.

## Limits

A disk that zeroes or truncates the last synced line is indistinguishable from a torn write. That is
a rollback, which the recovery protocol handles. Rewriting a sector can
damage the bytes in it that do not change, which a [doublewrite file](torn-journal-sector.md) repairs.

## Block log

A notarize vote also waits for its block to be synced. Pruned 4 MB segments are overwritten instead of
deleted, for the same reason as the padding. The old bytes behind the new tail include members'
proposal values, which could be crafted to look like a record. Each use of a segment therefore has a
random salt that the checksums cover. A damaged block needs no classification: peers hold it.
