package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.PolicyInput;
import coop.cirrane.node.policy.rules.RuleBudget;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The positions of one page on which this node has no choice, on their way from the replica thread
 * to the policy thread. A verdict that read nothing from the ledger goes with its position, so that
 * the rules need not be evaluated again.
 */
final class BlankPositions {
  final AwaitingPage page;
  final BitSet positions;

  private @Nullable RuleSet rules;
  private @Nullable Verdict[] verdicts = new Verdict[0];

  BlankPositions(PageView view, BitSet positions, LedgerState state) {
    page = new AwaitingPage(view, state);
    this.positions = positions;
  }

  /**
   * Returns the choices that the rules make within a {@link PageBudget}, and removes their
   * positions. Requires a page that is not final. Its block follows this process's fence, so it has
   * no stored manual vote.
   */
  ChoiceVector applyRules(RuleSet currentRules, LedgerState state, LongSupplier getElapsedMs) {
    rules = currentRules;
    verdicts = new Verdict[page.size()];
    var view = new LedgerViews.BlockView(state);
    var choices = new ChoiceVector.Builder(page.size());
    var pageBudget = new PageBudget(getElapsedMs);
    for (int position = positions.nextSetBit(0);
        position >= 0;
        position = positions.nextSetBit(position + 1)) {
      SignedProposal proposal = page.batch.getProposal(position);
      String memberId = proposal.proposal().memberId();
      RuleBudget budget = pageBudget.startProposal(memberId);
      Choice choice =
          evaluateProposal(currentRules, position, proposal, view, budget).action().toChoice();
      if (pageBudget.finishProposal(memberId, budget) && choice != Choice.BLANK) {
        choices.set(position, choice);
        positions.clear(position);
      }
    }
    return choices.build();
  }

  private Verdict evaluateProposal(
      RuleSet currentRules,
      int position,
      SignedProposal proposal,
      LedgerViews.BlockView view,
      RuleBudget budget) {
    if (proposal.proposal().changeCount() > 1) {
      return currentRules.evaluate(proposal.proposal(), proposal.id(), view, budget);
    }
    int readCount = view.getReadCount();
    RuleSet.ChangeVerdict change =
        currentRules.evaluateChange(
            new PolicyInput(proposal.proposal(), proposal.id(), view, budget));
    if (view.getReadCount() == readCount && !budget.isExceeded()) {
      verdicts[position] = change.verdict();
      if (change.verdict().action() == Action.WEBHOOK && change.yesObstacle().isEmpty()) {
        page.unconditionalPositions.set(position);
      }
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
