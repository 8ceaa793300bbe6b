package coop.cirrane.ledger;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import java.util.Optional;

/**
 * An outcome with its inputs. The counted ballots are those of all records of {@code batch} up to
 * and including the deciding block; at each position a node's first ballot stands.
 *
 * @param batch the batch after the deciding block; one instance for all of its outcomes there
 * @param withdrawal present exactly if the outcome is withdrawn; signed with the key that the
 *     proposer has in the entry's epoch
 * @param previousIndex for a passed proposal, the entry that last set its first key; otherwise or
 *     if none did, -1
 */
public record DecidedProposal(
    Entry entry,
    SignedProposal proposal,
    Batch batch,
    Optional<Withdrawal> withdrawal,
    long previousIndex) {
  public Entry.Decision decision() {
    return (Entry.Decision) entry.content();
  }
}
