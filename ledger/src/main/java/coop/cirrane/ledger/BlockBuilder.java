package coop.cirrane.ledger;

import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;

/**
 * Assembles a valid block. Each {@code add} method returns false and changes nothing if the item is
 * invalid, adds nothing to the chain, or does not fit. No method checks signatures.
 */
public interface BlockBuilder {
  /** Returns whether this block ends the epoch. It then opens no batch. */
  boolean isBoundary();

  /** Returns whether the body has reached a limit, so that it accepts no further proposal. */
  boolean isBatchFull();

  boolean addProposal(SignedProposal proposal);

  boolean addWithdrawal(Withdrawal withdrawal);

  boolean addEvidence(Evidence evidence);

  ExecutedBlock build();
}
