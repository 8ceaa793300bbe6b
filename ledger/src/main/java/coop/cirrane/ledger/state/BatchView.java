package coop.cirrane.ledger.state;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A batch as one state sees it. */
public final class BatchView implements Batch {
  private final BatchSummary summary;
  private final Epoch tallyEpoch;
  private final Overlay overlay;
  private final BatchCache cache;
  private @Nullable List<SignedProposal> proposals;
  private @Nullable Tally tally;
  private @Nullable BatchTerms terms;

  public BatchView(BatchSummary summary, Epoch tallyEpoch, Overlay overlay, BatchCache cache) {
    this.summary = summary;
    this.tallyEpoch = tallyEpoch;
    this.overlay = overlay;
    this.cache = cache;
  }

  @Override
  public Digest openingHash() {
    return summary.hash();
  }

  @Override
  public BlockHeader openingHeader() {
    return summary.header();
  }

  @Override
  public int size() {
    return summary.header().batchSize();
  }

  @Override
  public List<SignedProposal> proposals() {
    if (proposals == null) {
      proposals = cache.getProposals(summary, overlay);
    }
    return proposals;
  }

  @Override
  public ChoiceVector getRecordedChoices(int nodeIndex) {
    return getTally().getChoices(nodeIndex);
  }

  @Override
  public boolean hasSheet(int nodeIndex) {
    return getTally().hasSheet(nodeIndex);
  }

  @Override
  public boolean isTallyLoaded() {
    return tally != null || cache.hasTally(summary);
  }

  private Tally getTally() {
    if (tally == null) {
      tally = cache.getTally(summary, tallyEpoch, overlay);
    }
    return tally;
  }

  @Override
  public long getRecordedWeight(int position, Choice choice) {
    return getTally().getWeight(position, choice);
  }

  @Override
  public long getDeadlineMs(int position) {
    return getTerms().getDeadlineMs(position);
  }

  @Override
  public Digest getProposalId(int position) {
    return getTerms().getId(position);
  }

  @Override
  public long getFirstDeadlineMs() {
    return summary.open().firstDeadlineMs();
  }

  @Override
  public long getRequiredWeight(int position, Epoch epoch) {
    long weight = 0;
    for (String type : getTerms().getCategory(position).types()) {
      weight = Math.max(weight, epoch.getRequiredWeight(epoch.getType(type)));
    }
    return weight;
  }

  private BatchTerms getTerms() {
    if (terms == null) {
      terms = cache.getTerms(summary, overlay);
    }
    return terms;
  }

  @Override
  public int getLoad() {
    return summary.getLoad();
  }

  @Override
  public boolean isDecided(int position) {
    return !summary.open().positions().get(Objects.checkIndex(position, size()));
  }

  @Override
  public int countOpenBallots(SparseChoices choices) {
    BitSet positions = choices.listPositions();
    positions.and(summary.open().positions());
    return positions.cardinality();
  }

  @Override
  public boolean hasOpenProposals() {
    return summary.hasOpenProposals();
  }
}
