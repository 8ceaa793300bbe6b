package coop.cirrane.node.policy;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.consensus.host.BallotPolicy;
import coop.cirrane.consensus.host.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenPosition;
import java.util.List;

/** Serves a replica that asks about single proposals. The replica thread owns it. */
public final class ProposalPolicyAdapter implements BallotPolicy {
  private static final int MAX_ENTRY_COUNT = 200_000;

  private final PolicyEngine engine;
  private final Cache<Digest, Choice> deferredChoices =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_ENTRY_COUNT).build();
  private final Cache<Digest, ChoiceVector> choicesByBatch =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_ENTRY_COUNT).build();
  private final String nodeId;

  public ProposalPolicyAdapter(PolicyEngine engine, String nodeId) {
    this.nodeId = nodeId;
    this.engine = engine;
  }

  public void addChoices(List<DeferredChoice> choices) {
    choices.forEach(choice -> deferredChoices.put(choice.proposalId(), choice.choice()));
  }

  @Override
  public Choice decide(SignedProposal proposal, LedgerState state) {
    Choice deferred = deferredChoices.getIfPresent(proposal.id());
    if (deferred != null) {
      deferredChoices.invalidate(proposal.id());
      return deferred;
    }
    OpenPosition open = state.findOpenPosition(proposal.id()).orElse(null);
    if (open == null) {
      return Choice.BLANK;
    }
    return choicesByBatch
        .asMap()
        .computeIfAbsent(
            open.openingHash(), hash -> askEngine(state.findBatch(hash).orElseThrow(), state))
        .get(open.position());
  }

  private ChoiceVector askEngine(Batch batch, LedgerState state) {
    int nodeIndex = state.epoch().snapshot().indexOf(nodeId);
    return engine.decide(batch, batch.getRecordedChoices(nodeIndex), state);
  }
}
