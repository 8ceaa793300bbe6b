# One large block made every checkpoint unservable

Found by an independent model-run test of the ledger.

**Symptom.** After 230 atomic proposals passed in a few blocks, peers could not send one row of the checkpoint, and a new node replayed the ledger.

**Cause.** A block's log segment is one row, which lists every key that it changed. It exceeded the frame limit.

**Fix.** The [bound on a block's decisions](decision-backlog.md) also bounds that row. On real processes, the checkpoint was then installed.

**Test.** Those of that bound. None checks the size of the row itself.

**Cost.** See there. A row that an earlier release wrote stays unservable until two sweeps of the log have passed it.
