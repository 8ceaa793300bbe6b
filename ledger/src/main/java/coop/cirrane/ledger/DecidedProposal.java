package coop.cirrane.ledger;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;

/** An outcome with its proposal. */
public interface DecidedProposal {
  Entry entry();

  /** Can decode the proposal, and read it from the store. */
  SignedProposal proposal();

  /** Returns the batch that holds the proposal. */
  PackedBatch packed();

  /** Returns the entry that last set the first key of a passed proposal; otherwise -1. */
  long previousIndex();

  default Entry.Decision decision() {
    return (Entry.Decision) entry().content();
  }
}
