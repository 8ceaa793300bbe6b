package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.host.BallotPolicy;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import java.util.ArrayList;
import java.util.List;

/** One process's ballot policy, which follows a {@link VotePattern}. */
final class SimulatedPolicy implements BallotPolicy {
  private record Ballot(
      SignedProposal proposal, BlockHeader opening, Digest openingHash, int position) {}

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final VotePattern pattern;
  private final List<Ballot> deferredBallots = new ArrayList<>();
  private int missedProposalCount;

  SimulatedPolicy(SimulatedCluster cluster, SimulatedNode node, VotePattern pattern) {
    this.cluster = cluster;
    this.node = node;
    this.pattern = pattern;
  }

  private Choice decide(SignedProposal proposal) {
    Choice choice = pattern.decide(node.getIndex(), proposal);
    cluster.getInvariants().onPolicyChoice(node, proposal, choice);
    return choice;
  }

  @Override
  public ChoiceVector decide(Batch batch, ChoiceVector castChoices, LedgerState state) {
    if (pattern.equals(VotePattern.EXTERNAL)) {
      return castChoices;
    }
    ChoiceVector.Builder choices = new ChoiceVector.Builder(castChoices);
    for (int position = 0; position < batch.size(); position++) {
      if (castChoices.get(position) == Choice.BLANK) {
        SignedProposal proposal = batch.proposals().get(position);
        Choice choice = decide(proposal);
        choices.set(position, choice);
        if (choice == Choice.BLANK) {
          deferredBallots.add(
              new Ballot(proposal, batch.openingHeader(), batch.openingHash(), position));
        }
      }
    }
    return choices.build();
  }

  @Override
  public void onBatchMissed(PackedBatch batch, ChoiceVector castChoices) {
    for (int position = 0; position < castChoices.size(); position++) {
      if (castChoices.get(position) == Choice.BLANK) {
        missedProposalCount++;
      }
    }
  }

  int getMissedProposalCount() {
    return missedProposalCount;
  }

  /**
   * Asks the pattern again about the deferred ballots of final batches, and returns its choices.
   */
  List<DeferredChoice> takeChoices(LedgerState finalized) {
    List<DeferredChoice> choices = new ArrayList<>();
    deferredBallots.removeIf(
        ballot -> {
          if (ballot.opening.height() > finalized.height()) {
            return false; // A choice on a block that is then abandoned would become a late record.
          }
          if (finalized.findBatch(ballot.openingHash).isEmpty()) {
            return true;
          }
          Choice choice = decide(ballot.proposal);
          return choice != Choice.BLANK
              && choices.add(
                  new DeferredChoice(
                      ballot.proposal.id(),
                      ballot.openingHash,
                      ballot.position,
                      ballot.proposal.proposal().deadlineMs(),
                      choice));
        });
    return choices;
  }
}
