package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.PolicyInput;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The positions of one batch on which this node has no choice, on their way from the replica thread
 * to the policy thread. A verdict that read nothing from the ledger goes with its position, so that
 * the rules need not be evaluated again.
 */
final class BlankPositions {
  final AwaitingBatch batch;
  final BitSet positions = new BitSet();

  /** The positions that go to the webhook as one change, whose yes is cast as it is. */
  final BitSet unconditionalPositions = new BitSet();

  private @Nullable RuleSet rules;
  private @Nullable Verdict[] verdicts = new Verdict[0];

  BlankPositions(PackedBatch batch, ChoiceVector castChoices) {
    this.batch = new AwaitingBatch(batch);
    positions.set(0, batch.size());
    for (int position = castChoices.findNextBallot(0);
        position >= 0;
        position = castChoices.findNextBallot(position + 1)) {
      positions.clear(position);
    }
  }

  /** Returns the choices that the rules make at once, and removes their positions. */
  ChoiceVector applyRules(RuleSet currentRules, LedgerState state, ManualVoteStore votes) {
    rules = currentRules;
    verdicts = new Verdict[batch.size()];
    var view = new LedgerViews.BlockView(state);
    var choices = new ChoiceVector.Builder(batch.size());
    for (int position = positions.nextSetBit(0);
        position >= 0;
        position = positions.nextSetBit(position + 1)) {
      SignedProposal proposal = batch.proposals.get(position);
      // A power loss can make a block that the operator has voted on speculative again.
      Choice choice = votes.getChoice(proposal.id());
      if (choice == Choice.BLANK) {
        choice = evaluateProposal(currentRules, position, proposal, view).action().toChoice();
      }
      if (choice != Choice.BLANK) {
        choices.set(position, choice);
        positions.clear(position);
      }
    }
    return choices.build();
  }

  private Verdict evaluateProposal(
      RuleSet currentRules, int position, SignedProposal proposal, LedgerViews.BlockView view) {
    if (proposal.proposal().changeCount() > 1) {
      return currentRules.evaluate(proposal.proposal(), proposal.id(), view);
    }
    int readCount = view.getReadCount();
    RuleSet.ChangeVerdict change =
        currentRules.evaluateChange(new PolicyInput(proposal.proposal(), proposal.id(), view));
    if (view.getReadCount() == readCount) {
      verdicts[position] = change.verdict();
      unconditionalPositions.set(
          position, change.verdict().action() == Action.WEBHOOK && change.yesObstacle().isEmpty());
    }
    return change.verdict();
  }

  boolean hasVerdictsOf(RuleSet currentRules) {
    return currentRules.equals(rules);
  }

  /** Requires {@link #hasVerdictsOf}. Returns null if the rules must be evaluated again. */
  @Nullable Verdict findVerdict(int position) {
    return verdicts[position];
  }
}
