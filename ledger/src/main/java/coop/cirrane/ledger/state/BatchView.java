package coop.cirrane.ledger.state;

import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.BitSet;
import java.util.Objects;

/** A batch as one state sees it. */
public final class BatchView implements Batch {
  private final BatchSummary summary;
  private final Tally tally;

  public BatchView(BatchSummary summary, Tally tally) {
    this.summary = summary;
    this.tally = tally;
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
  public PackedBatch packed() {
    return summary.contents();
  }

  @Override
  public ChoiceVector getRecordedChoices(int nodeIndex) {
    return tally.getChoices(nodeIndex);
  }

  @Override
  public boolean hasSheet(int nodeIndex) {
    return tally.hasSheet(nodeIndex);
  }

  @Override
  public boolean isTallyLoaded() {
    return tally.isLoaded();
  }

  @Override
  public int countNewBallots(int nodeIndex, BallotLeaf leaf) {
    return leaf.fitsBatchSize(size()) ? tally.countNewBallots(nodeIndex, leaf.choices()) : 0;
  }

  @Override
  public long getRecordedWeight(int position, Choice choice) {
    return tally.getWeight(position, choice);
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
    return summary.contents().getTerms();
  }

  @Override
  public int getLoad() {
    return summary.getLoad();
  }

  @Override
  public boolean hasExtraWork() {
    return summary.open().hasExtraWork();
  }

  @Override
  public int getExtraWork(int position) {
    return hasExtraWork() && !isDecided(position) ? getTerms().getExtraWork(position) : 0;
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
