package coop.cirrane.ledger;

import coop.cirrane.core.proposal.SignedProposal;
import java.util.Optional;

/**
 * A proposal without an outcome.
 *
 * @param batch empty while the proposal waits to be carried over into the current epoch
 */
public record OpenProposal(SignedProposal proposal, Optional<Batch> batch, int position) {}
