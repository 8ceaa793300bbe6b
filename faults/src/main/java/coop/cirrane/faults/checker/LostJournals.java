package coop.cirrane.faults.checker;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.ExpectedChoices;
import coop.cirrane.faults.history.History;
import java.util.List;
import java.util.Map;

/** Decides whether an honest node may have signed two choices on a proposal. */
final class LostJournals {
  private final FinalLedger ledger;
  private final List<Event.LostJournal> losses;
  private final Map<Digest, Long> submitTimesNs;
  private final Map<Digest, Long> receiptTimesNs;

  LostJournals(History history, FinalLedger ledger) {
    this.ledger = ledger;
    losses = history.listEvents(Event.LostJournal.class);
    submitTimesNs = history.computeSubmitTimesNs();
    receiptTimesNs = history.computeReceiptTimesNs();
  }

  /**
   * A lost journal excuses a second choice only on a proposal that was open at the loss, and on
   * which the webhook varies its answers.
   */
  boolean isSecondChoiceExcused(String nodeId, Digest proposalId) {
    long index = ledger.getDecisionIndex(proposalId);
    Proposal proposal = ledger.contains(index) ? ledger.getItem(index).proposal() : null;
    long submitTimeNs = submitTimesNs.getOrDefault(proposalId, 0L);
    long receiptTimeNs = receiptTimesNs.getOrDefault(proposalId, Long.MAX_VALUE);
    return proposal != null
        && ExpectedChoices.isVarying(proposal)
        && losses.stream()
            .filter(loss -> loss.nodeId().equals(nodeId))
            .anyMatch(
                loss ->
                    loss.timeNs() == null
                        || (submitTimeNs <= loss.timeNs() && loss.timeNs() <= receiptTimeNs));
  }
}
