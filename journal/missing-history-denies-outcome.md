# A pruned or backfilling node denied an outcome

Found by an independent model-run test of storage, and those of clients and history.

**Symptom.** A decided proposal was `received` without a receipt, and a late vote was `not_awaiting`.

**Cause.** A missing index row was read as an undecided proposal.

**Fix.** `OutcomeLookup` answers `unavailable` where the missing entries may hold the outcome, for submissions, subscriptions and votes.

**Test.** `neverAcceptsADecidedProposalWhoseEntryIsPruned` failed before the fix, for a submission and for a vote.

**Cost.** Such a node also answers `unavailable` for an unknown ID.
