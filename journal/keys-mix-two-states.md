# A page of keys mixes two states

**Found by** an independent model-run test of histories. A listing that overlapped a commit showed version 3 in force, and the version 2 that it
had cancelled as still scheduled. It could also show half of an atomic proposal.

**Cause.** Each type had its own iterator, and each key's history was searched up to the ledger size of that moment.

**Fix.** A page reads the ledger size once, and takes each key's highest version below it. The search for a value in force ends at that version.

**Test.** `KeySearchTest` commits before each of the first six reads of the archive. Two cases failed before.

**Cost.** One history search for a key that changes during the request.
