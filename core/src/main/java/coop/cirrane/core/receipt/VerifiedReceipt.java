package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;

/** What a verified receipt of any rules version proves. */
public sealed interface VerifiedReceipt permits VerifiedLegacyReceipt, VerifiedRangeReceipt {
  SignedProposal proposal();

  Entry entry();

  Head head();

  /** Returns the snapshot under which the ballots were counted. */
  Snapshot snapshot();

  /** Returns the counted choice of each node index of {@link #snapshot}. */
  ChoiceVector choicesByNode();

  long requiredWeight();

  /** Returns the stand-alone receipt. It holds the transitions that its bundle held. */
  Receipt toReceipt();

  default Digest proposalId() {
    return proposal().id();
  }

  default Entry.Decision decision() {
    return (Entry.Decision) entry().content();
  }

  default Outcome outcome() {
    return decision().outcome();
  }

  default Summary toSummary() {
    Entry.Decision decision = decision();
    return new Summary(
        proposalId(),
        decision.outcome(),
        entry().index(),
        entry().epoch(),
        decision.yesWeight(),
        decision.noWeight(),
        decision.abstainWeight(),
        requiredWeight(),
        snapshot().totalWeight(),
        decision.reason(),
        decision.keyVersion());
  }

  /** The fields that the commands print for an outcome. */
  record Summary(
      Digest proposalId,
      Outcome outcome,
      long ledgerIndex,
      long epoch,
      long yesWeight,
      long noWeight,
      long abstainWeight,
      long requiredWeight,
      long totalWeight,
      String reason,
      long keyVersion) {}
}
