package coop.cirrane.ledger;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import java.util.Optional;

/**
 * An outcome of rules versions 1 to 3. The counted ballots are those of all records of {@code
 * batch} up to and including the deciding block; at each position a node's first ballot stands.
 *
 * @param batch the batch after the deciding block; one instance for all of its outcomes there
 * @param withdrawal present exactly if the outcome is withdrawn; signed with the key that the
 *     proposer has in the entry's epoch
 */
public record BatchDecision(
    Entry entry,
    SignedProposal proposal,
    Batch batch,
    Optional<Withdrawal> withdrawal,
    long previousIndex)
    implements DecidedProposal {
  @Override
  public PackedBatch packed() {
    return batch.packed();
  }
}
