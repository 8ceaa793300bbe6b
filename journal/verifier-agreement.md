# One verdict from both verifiers

## Problem

Both verifiers ran the same proofs, but only through their libraries, and only receipts, evidence and epoch chains. They disagreed
outside those: on a page with `set_index` out of range, and on UTF-16. Both called a genesis an altered proof.

## What we did

`test-vectors/commands.json` holds command lines with exit codes, which both test suites run. Writing it showed more
differences: a null for an optional field, an unknown field of a page, and a `set_path` that is too long. Jackson's record binding
and encoding detection are lenient where our own field reader is strict.

We then replaced each field of eight documents by 14 to 16 values of other types, or removed it, and added unknown fields: 6,048
files. After the fixes above, the exit codes differed for 2, which had an empty `entries` in another kind of proof; that is fixed
too. The comparison was a one-time run, because no test suite has both runtimes.

| Question | Choice | Why |
| --- | --- | --- |
| UTF-16 | Accepted with a byte order mark | Windows PowerShell redirects so, and the Java verifier had accepted it |
| A head of 0.1.0 after epoch 0 | Takes its transitions from any other file | Nothing in it leads to its epoch's keys, so it cannot verify alone |
| JSON that is no proof | Exit code 2 | Code 1 accuses somebody of altering a file |

## Late ballots

A receipt holds only the counted ballots, so late dissent had no offline proof. A receipt file can now have `late_ballots`.

Released verifiers refuse an unknown field, and most decisions have late ballots. `propose --receipt` and `receipt` therefore write
the old form unless asked. `extract receipt`, which serves archives and courts, includes them by default.

The file proves that a node signed a choice, and not that the chain recorded it. That would need the bodies of the recording blocks,
since a header has one hash for its whole body.
