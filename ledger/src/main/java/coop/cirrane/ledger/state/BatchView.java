package coop.cirrane.ledger.state;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A batch as one state sees it. */
public final class BatchView implements Batch {
  private final BatchSummary summary;
  private final Overlay overlay;
  private final BatchCache cache;
  private @Nullable List<SignedProposal> proposals;
  private @Nullable Tally tally;

  public BatchView(BatchSummary summary, Overlay overlay, BatchCache cache) {
    this.summary = summary;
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

  private Tally getTally() {
    if (tally == null) {
      tally = cache.getTally(summary, overlay);
    }
    return tally;
  }

  @Override
  public List<BallotRecord> getRecords() {
    List<BallotRecord> records = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < summary.recordRowCount(); rowIndex++) {
      records.addAll(BatchCache.readRecords(summary, rowIndex, overlay));
    }
    return records;
  }

  @Override
  public boolean isDecided(int position) {
    return !summary.open().positions().get(Objects.checkIndex(position, size()));
  }

  @Override
  public boolean hasOpenProposals() {
    return summary.hasOpenProposals();
  }
}
