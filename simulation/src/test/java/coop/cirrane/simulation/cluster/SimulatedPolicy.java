package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.host.BallotPolicy;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One process's ballot policy, which follows a {@link VotePattern}. */
final class SimulatedPolicy implements BallotPolicy {
  private record Ballot(
      SignedProposal proposal, BlockHeader opening, Digest openingHash, int position) {}

  private record DeferredPage(long firstNumber, long openingHeight, BitSet positions) {}

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final VotePattern pattern;
  private final List<Ballot> deferredBallots = new ArrayList<>();
  private final Map<Digest, DeferredPage> deferredPages = new LinkedHashMap<>();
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
  public ChoiceVector decidePage(PageView page, BitSet positions, EngineState state) {
    ChoiceVector.Builder choices = new ChoiceVector.Builder(page.layout().size());
    if (!pattern.equals(VotePattern.EXTERNAL)) {
      BitSet deferred = new BitSet();
      positions.stream()
          .forEach(
              position -> {
                Choice choice = decide(page.batch().getProposal(position));
                choices.set(position, choice);
                deferred.set(position, choice == Choice.BLANK);
              });
      if (!deferred.isEmpty()) {
        deferredPages.put(
            page.batch().openingHash(),
            new DeferredPage(
                page.layout().firstNumber(), page.batch().openingHeader().height(), deferred));
      }
    }
    return choices.build();
  }

  /** Like {@link #takeChoices}, from rules version 4 on. It keeps what {@code cast} refuses. */
  void deliverChoices(EngineState finalized, Predicate<RangeChoices> cast) {
    for (Digest openingHash : List.copyOf(deferredPages.keySet())) {
      DeferredPage deferred = deferredPages.get(openingHash);
      if (deferred.openingHeight > finalized.height()) {
        continue;
      }
      PageView page = finalized.findPage(deferred.firstNumber).orElse(null);
      if (page == null || !page.batch().openingHash().equals(openingHash)) {
        deferredPages.remove(openingHash);
        continue;
      }
      Map<Long, Choice> choices = new TreeMap<>();
      deferred.positions.stream()
          .forEach(
              position ->
                  choices.put(
                      deferred.firstNumber + position, decide(page.batch().getProposal(position))));
      choices.values().removeIf(choice -> choice == Choice.BLANK);
      if (!choices.isEmpty() && cast.test(RangeChoices.of(choices))) {
        choices
            .keySet()
            .forEach(number -> deferred.positions.clear((int) (number - deferred.firstNumber)));
      }
    }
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
