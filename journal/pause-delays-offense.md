# Late records after a pause delayed an offense entry

**Found by** an independent model-run test of the required failure cases. Of 8 nodes at 3,000 proposals/s with webhook votes, 22% of the weight paused for 30 s.
A changed choice that followed got its entry after 16 s, in both runs, and after 0.1 s without the pause.

**Cause.** The returning nodes record their answers as late records, and one thread compared all blocks with the history in chain order. It assumed that no
honest record names a batch that still accepts ballots. After one did, every ballot on that or an older batch cost a read of the opening block
and a comparison of all signers' records.

**Fix.** Signers take turns, so each record of the offender waits for at most one block of each other signer. With only that, the entry still took
23 and 39 s on a busy machine, and stack samples showed the second cause. `RecordedPositions` now holds which node has a record at which
position, and only that node's ballot there costs a lookup.

The same case then took 2.0 s, and the thread 1.3 to 3.6 s of CPU time in place of 17 to 20 s. It was not run with more nodes.

**Tests.** `ChangedChoiceTest.anOffenseEntryWaitsForOneRecordOfAnotherSigner` failed without the turns.
`RecordedPositionsTest` checks when the index is read.

**Cost.** Up to 8 MiB of positions, 8,192 opening headers, and the signers of 65,536 queued blocks. An offender can still delay its entry by a backlog of its own records
(`knownIssueAnOffenseEntryWaitsForTheSearchesOfEarlierRecords`).

## Under rules version 4

Fixed for a record that can count: it needs no stored block, and has the highest priority in its quota. Test: `HeldRecordTest.recordsThatNeedStoredBlocksDelayNoOtherEntry`. An offender's records on removed pages still wait for each other, at a tenth of a worker.
