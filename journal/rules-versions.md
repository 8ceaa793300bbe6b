# Rules versions and the upgrade from 0.1.0

## Problem

Deadlines, quotas, ballot sets and carry-over all change which blocks are valid. Ledgers of 0.1.0 exist, their receipts
must stay valid, and `audit` must still reproduce each of their state hashes. 0.1.0 had no version in anything that a
quorum signs, and no way to agree on one.

## Where the version lives

| Option | Why not |
| --- | --- |
| In each header | Every signed layout changes, and a leader would choose the version |
| In the domain tags | The version 1 epoch must be closed with version 1 votes, so both sets of tags would be live at once |
| In the genesis | It changes the ledger ID |
| **In the snapshot** | Chosen. Every vote and header already names the snapshot hash, and a transition already proves it. |

A version 1 snapshot starts with its epoch, whose first byte is below 0x80. A later one starts with 0x80 plus its
version, so both share one hash domain and one decoder, and no old hash changes. A transition into version 2 lists the
version, each type and the quotas as ordinary changes. Deriving the charter from the genesis in each verifier would have
been shorter on the wire, and a second copy of the upgrade rule in every verifier.

`charter_change` is raised to the highest threshold whenever a charter is built. "It needs the highest threshold in force"
is then a property of the snapshot, and no tally or verifier has a special case.

The ledger accepts a decision for any higher version. Refusing one that the node lacks would make block validity depend on
the release. The node commits the boundary and then stops.

## Keeping version 1 exact

| Option | For | Against |
| --- | --- | --- |
| A frozen copy of the state machine | Nobody can break it | About 4,000 duplicated lines, and a conversion of the state at the boundary |
| **One engine, with the differences in `ledger.v1`** | The boundary converts nothing; a batch row changes its layout when it is next written | Any edit can break it |

The risk is covered by `Version1ReplayTest`: 133 blocks that 0.1.0 wrote, with every outcome, 16 reasons for
`superseded` and a plain type that is named `charter_change`. Headers hold state hashes, so one changed byte of one row
fails it. It also compares all 335 receipts with those that 0.1.0 built. That comparison first hashed the JSON bytes, and
failed within minutes on a harmless change of field order; it now sorts the fields.

## The upgrade boundary

It is an empty block that decides and expires nothing. A boundary that also evaluated batches would let the new software
pass a proposal late under the old rule. A follower tells it from an old boundary by `next_snapshot_hash` alone.

An upgraded node votes for no other version 1 block except a tail. Without that rule a faulty leader could go on
producing valid version 1 blocks, with late passes. It still executes them, because a notarized one may be final somewhere.
The fixture `release-v1.tar.gz` has that case: three nodes had signed finalize for block 43, and none had committed it.

0.1.0 has no format marker, but it compares the whole `ledger-id` file with its ledger ID and prints the file when they
differ. A second line in that file makes it refuse upgraded data before it opens anything, with a readable reason.

## Tests

The simulator plays the old release with `StateMachine(latestRulesVersion = 1)` and drops messages between releases. So it
covers the journal and restart rules across the upgrade, but with today's consensus code on both sides. The same parameter
plays a release of version 3. Only `bin/upgrade-test` and the fixtures involve the real 0.1.0.
