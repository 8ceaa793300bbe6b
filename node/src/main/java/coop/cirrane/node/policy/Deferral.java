package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.SignedProposal;

/** A ballot that the rules left to a webhook or an operator. The replica thread owns it. */
final class Deferral {
  final SignedProposal proposal;

  /** Whose answer is awaited, or the answer. */
  Action action;

  String reason;

  /** Set while an operator's vote is being written. Nothing else may answer meanwhile. */
  boolean isReserved;

  Deferral(SignedProposal proposal, RuleSet.Verdict verdict) {
    this.proposal = proposal;
    this.action = verdict.action();
    this.reason = verdict.reason();
  }

  boolean isAwaiting() {
    return !isReserved && action.toChoice() == Choice.BLANK;
  }

  boolean isAwaitingWebhook() {
    return !isReserved && action == Action.WEBHOOK;
  }
}
