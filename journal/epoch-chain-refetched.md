# `report` and `dispatcher.mjs` fetched the chain of epochs again and again

**Found by** an independent model-run test of clients.

**Symptom.** For a chain of 150 epochs and 17 MB, `report` fetched 446 MB. `dispatcher.mjs` took 51 s for three pages of a ledger with 300 epochs.

**Cause.** `report` and `export` asked for each entry's epoch, and the verifier derives all but the 64 highest from the genesis. The JavaScript verifier could start only at the genesis.

**Fix.** `EntryPages` fetches the transitions once, and derives each epoch from its predecessor. The dispatcher sends `known_epoch`, and `verifyResponse` of `verifier-js` continues from that epoch.

**Tests.** `ReportEpochsTest`, which counted 11 requests in place of 2 without the fix, and "fetches each transition once" in `dispatcher.test.mjs`, which failed too.

**Cost.** A report or export of only recent epochs fetches the chain once more. The dispatcher takes no page from a node that is still in an earlier epoch than one that it has verified.
