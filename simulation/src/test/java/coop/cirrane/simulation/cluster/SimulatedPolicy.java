package coop.cirrane.simulation.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import coop.cirrane.consensus.host.PagePolicy;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.invariant.Invariants;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One process's ballot policy, which follows a {@link VotePattern}. */
final class SimulatedPolicy implements PagePolicy {

  private record DeferredPage(long firstNumber, long openingHeight, BitSet positions) {}

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final VotePattern pattern;

  private final Map<Digest, DeferredPage> deferredPages = new LinkedHashMap<>();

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
  public ChoiceVector decidePage(PageView page, BitSet positions, EngineState state) {
    ChoiceVector.Builder choices = new ChoiceVector.Builder(page.layout().size());
    if (!pattern.equals(VotePattern.EXTERNAL)) {
      BitSet deferred = new BitSet();
      positions.stream()
          .forEach(
              position -> {
                SignedProposal proposal = findProposal(page, position).orElse(null);
                Choice choice = proposal == null ? Choice.BLANK : decide(proposal);
                choices.set(position, choice);
                reportAccepted(state, page, position, proposal, choice);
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

  /**
   * Asks the pattern again about the deferred ballots of final pages. It keeps what {@code cast}
   * refuses.
   */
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
                      deferred.firstNumber + position, decide(getFinalProposal(page, position))));
      choices.values().removeIf(choice -> choice == Choice.BLANK);
      if (!choices.isEmpty() && cast.test(RangeChoices.of(choices))) {
        choices.forEach(
            (number, choice) -> {
              int position = (int) (number - deferred.firstNumber);
              deferred.positions.clear(position);
              reportAccepted(finalized, page, position, getFinalProposal(page, position), choice);
            });
      }
    }
  }

  /** Bypasses the pattern. */
  void castChoices(
      EngineState finalized,
      List<SignedProposal> proposals,
      Choice choice,
      Predicate<RangeChoices> cast) {
    Invariants invariants = cluster.getInvariants();
    Map<Long, SignedProposal> proposalsByNumber =
        Maps.uniqueIndex(proposals, each -> invariants.getProposalNumber(each.id()));
    proposals.forEach(each -> invariants.onPolicyChoice(node, each, choice));
    checkState(
        cast.test(RangeChoices.of(Maps.transformValues(proposalsByNumber, _ -> choice))),
        "%s refused choices on %s",
        node,
        proposalsByNumber.keySet());
    proposalsByNumber.forEach(
        (number, proposal) ->
            finalized
                .findPage(number)
                .filter(page -> page.layout().firstNumber() <= number)
                .ifPresent(
                    page ->
                        reportAccepted(
                            finalized,
                            page,
                            (int) (number - page.layout().firstNumber()),
                            proposal,
                            choice)));
  }

  private void reportAccepted(
      EngineState state, PageView page, int position, SignedProposal proposal, Choice choice) {
    if (choice != Choice.BLANK) {
      cluster
          .getInvariants()
          .onChoiceAccepted(node, state.epoch().snapshot(), page, position, proposal, choice);
    }
  }

  /** A checkpoint omits the block of a decided page. */
  private Optional<SignedProposal> findProposal(PageView page, int position) {
    boolean isOmitted =
        !page.hasOpenProposals()
            && !node.getDisk().getStore().containsBlock(page.batch().openingHeader().height());
    return isOmitted ? Optional.empty() : Optional.of(page.batch().getProposal(position));
  }

  /** Stands for a read of the store, after any backfill. */
  private SignedProposal getFinalProposal(PageView page, int position) {
    return findProposal(page, position)
        .orElseGet(
            () -> cluster.getInvariants().getProposal(page.layout().firstNumber() + position));
  }
}
