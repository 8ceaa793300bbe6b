package coop.cirrane.simulation.invariant;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.HashMap;
import java.util.Map;

/** A proposal can only expire after its deadline, from rules version 2 on. */
final class DeadlineInvariant {
  /** How far a block's time may be ahead of the clocks of its voters. */
  static final long MAX_LEAD_MS = 2_000;

  private final Map<Digest, Long> deadlinesMs = new HashMap<>();

  void addBlock(ExecutedBlock executed) {
    for (SignedProposal proposal : executed.block().listProposals()) {
      deadlinesMs.put(proposal.id(), proposal.proposal().deadlineMs());
    }
    long timestampMs = executed.block().header().timestampMs();
    for (Entry entry : executed.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        long deadlineMs = deadlinesMs.remove(decision.proposalId());
        Violation.check(
            executed.epoch().isVersion1()
                || decision.outcome() == Outcome.EXPIRED
                || decision.count().map(count -> count.countedMs()).orElse(timestampMs)
                    <= deadlineMs,
            Kind.LATE_PASS,
            "%s was decided %d ms after its deadline",
            decision.proposalId(),
            timestampMs - deadlineMs);
      }
    }
  }
}
