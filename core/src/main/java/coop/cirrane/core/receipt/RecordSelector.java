package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Finds the records of a decision's ballots. It repeats the count: a voter's first ballot under the
 * keys that it kept until the weight epoch stands, until the entry's weights are reached. It
 * performs no I/O of its own, and is not thread-safe.
 */
public final class RecordSelector {
  private static final int MAX_CACHED_EPOCH_COUNT = 16;

  private final ChainSource source;
  private final Map<Long, WeightEpoch> weightEpochs = new HashMap<>();

  public RecordSelector(ChainSource source) {
    this.source = source;
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code blocks} lack a counted ballot.
   *
   * @param blocks in chain order, at least those with a counted ballot. It reads no more of them
   *     than it needs.
   * @param addsLateRecords whether to read on until the deadline, for ballots that did not count
   */
  public RecordSelection selectRecords(
      SignedProposal proposal,
      Entry entry,
      BlockHeader opening,
      Iterable<RecordedBlock> blocks,
      boolean addsLateRecords) {
    PartialSelection selection = new PartialSelection(proposal, entry, opening, addsLateRecords);
    selection.addBlocks(blocks);
    return selection.finishSelection();
  }

  /** Like {@link #selectRecords} without late records, for a caller that supplies each block. */
  public PartialSelection startSelection(
      SignedProposal proposal, Entry entry, BlockHeader opening) {
    return new PartialSelection(proposal, entry, opening, false);
  }

  /** A selection in progress, so that many decisions can share one read of each block. */
  public final class PartialSelection {
    private final SignedProposal proposal;
    private final Entry entry;
    private final BlockHeader opening;
    private final Entry.Decision decision;
    private final long number;
    private final Counter counter;
    private boolean isPastDeadline;

    private PartialSelection(
        SignedProposal proposal, Entry entry, BlockHeader opening, boolean addsLateRecords) {
      this.proposal = proposal;
      this.entry = entry;
      this.opening = opening;
      decision = (Entry.Decision) entry.content();
      Entry.Decision.Count count = decision.count().orElseThrow();
      number = count.proposalNumber();
      counter =
          new Counter(
              getWeightEpoch(count.weightEpoch()),
              decision.yesWeight() + decision.noWeight() + decision.abstainWeight(),
              addsLateRecords);
    }

    public boolean needsBallots() {
      return !isPastDeadline && counter.needsBallots();
    }

    /** Takes all ballots up to some block and up to the deadline, before any later block. */
    public void addBallots(BallotList ballots) {
      counter.addBallots(ballots);
    }

    /** Reads no more of {@code blocks}, which are in chain order, than it needs. */
    public void addBlocks(Iterable<RecordedBlock> blocks) {
      counter.addBlocks(blocks, proposal, number);
    }

    /**
     * Takes the ballots of the next block, and returns about the memory of the records that it
     * retains beyond {@code retainedIndexes}, to which it adds them.
     */
    public long addBlock(BlockHeader header, BallotList ballots, BitSet retainedIndexes) {
      isPastDeadline = header.timestampMs() > proposal.proposal().deadlineMs();
      int offset = counter.records.size();
      counter.addBallots(ballots);
      long byteCount = 0;
      for (; offset < counter.records.size(); offset++) {
        EncodedRecord record = counter.records.get(offset);
        if (!retainedIndexes.get(record.index)) {
          retainedIndexes.set(record.index);
          byteCount += record.getByteCount();
        }
      }
      return byteCount;
    }

    /** Throws {@link IllegalArgumentException} if the blocks lacked a counted ballot. */
    public RecordSelection finishSelection() {
      ChoiceVector column = counter.column.build();
      checkArgument(
          Entry.Decision.hashBallots(column).equals(decision.ballotsHash()),
          "the blocks do not hold the counted ballots of entry %s",
          entry.index());
      return new RecordSelection(
          proposal,
          entry,
          opening,
          column,
          counter.lateColumn.build(),
          counter.records,
          counter.lateRecords);
    }
  }

  /**
   * Like {@link #selectRecords}, for all ballots of {@code blocks} on a proposal without an
   * outcome.
   */
  public OpenSelection selectOpenRecords(
      SignedProposal proposal,
      long proposalNumber,
      long weightEpoch,
      Iterable<RecordedBlock> blocks) {
    WeightEpoch weights = getWeightEpoch(weightEpoch);
    Counter counter = new Counter(weights, weights.snapshot.totalWeight(), false);
    counter.addBlocks(blocks, proposal, proposalNumber);
    return new OpenSelection(counter.column.build(), counter.records);
  }

  private WeightEpoch getWeightEpoch(long number) {
    if (weightEpochs.size() > MAX_CACHED_EPOCH_COUNT) {
      weightEpochs.clear();
    }
    return weightEpochs.computeIfAbsent(number, WeightEpoch::new);
  }

  /** Maps the signers of other epochs to the nodes of one snapshot. */
  private final class WeightEpoch {
    final Snapshot snapshot;
    private final Map<Long, int[]> nodeIndexesByEpoch = new HashMap<>();

    /** By node index, the first epoch from which on the node had its keys, as far as is known. */
    private final long[] keyEpochs;

    private long lowestScannedEpoch;

    WeightEpoch(long number) {
      snapshot = source.getSnapshot(number);
      keyEpochs = new long[snapshot.nodeCount()];
      lowestScannedEpoch = number;
    }

    /** Returns for each node of an epoch its index here, or -1 if its ballots have no effect. */
    int[] getNodeIndexes(long epochNumber) {
      if (nodeIndexesByEpoch.size() > MAX_CACHED_EPOCH_COUNT) {
        nodeIndexesByEpoch.clear();
      }
      return nodeIndexesByEpoch.computeIfAbsent(epochNumber, this::mapNodes);
    }

    private int[] mapNodes(long epochNumber) {
      scanKeyChanges(epochNumber);
      Snapshot recording = source.getSnapshot(epochNumber);
      int[] nodeIndexes = new int[recording.nodeCount()];
      for (int index = 0; index < nodeIndexes.length; index++) {
        int nodeIndex =
            epochNumber > snapshot.epoch()
                ? SharedRecord.findSameVoter(recording, index, snapshot)
                : SharedRecord.findSameKeys(recording, index, snapshot);
        nodeIndexes[index] = nodeIndex >= 0 && keyEpochs[nodeIndex] <= epochNumber ? nodeIndex : -1;
      }
      return nodeIndexes;
    }

    /** A ballot stays retired if its voter later returns to the same keys. */
    private void scanKeyChanges(long epochNumber) {
      for (; lowestScannedEpoch > epochNumber; lowestScannedEpoch--) {
        for (SnapshotChange change : source.getTransition(lowestScannedEpoch - 1).changes()) {
          if (change instanceof SnapshotChange.PutNode(NodeInfo node)) {
            int nodeIndex = snapshot.indexOf(node.nodeId());
            if (nodeIndex >= 0 && !node.hasSigningKeysOf(snapshot.getNode(nodeIndex))) {
              keyEpochs[nodeIndex] = Math.max(keyEpochs[nodeIndex], lowestScannedEpoch + 1);
            }
          }
        }
      }
    }
  }

  /** The count of one proposal. */
  private static final class Counter {
    final ChoiceVector.Builder column;
    final ChoiceVector.Builder lateColumn;
    final ArrayList<EncodedRecord> records = new ArrayList<>();
    final List<EncodedRecord> lateRecords = new ArrayList<>();
    private final WeightEpoch weights;
    private final boolean addsLateRecords;
    private final boolean[] hasBallot;
    private long missingWeight;
    private int blankCount;

    Counter(WeightEpoch weights, long countedWeight, boolean addsLateRecords) {
      this.weights = weights;
      this.addsLateRecords = addsLateRecords;
      blankCount = weights.snapshot.nodeCount();
      column = new ChoiceVector.Builder(blankCount);
      lateColumn = new ChoiceVector.Builder(blankCount);
      hasBallot = new boolean[blankCount];
      missingWeight = countedWeight;
    }

    boolean needsBallots() {
      return missingWeight > 0 || (addsLateRecords && blankCount > 0);
    }

    void addBlocks(Iterable<RecordedBlock> blocks, SignedProposal proposal, long number) {
      for (Iterator<RecordedBlock> rest = blocks.iterator(); needsBallots() && rest.hasNext(); ) {
        RecordedBlock block = rest.next();
        if (block.header().timestampMs() > proposal.proposal().deadlineMs()) {
          break;
        }
        addBlock(block, number);
      }
    }

    private void addBlock(RecordedBlock block, long number) {
      int[] nodeIndexes = weights.getNodeIndexes(block.header().epoch());
      block.visitBallots(
          number,
          (record, choice) -> {
            addRecord(record, choice, nodeIndexes);
            return needsBallots();
          });
    }

    void addBallots(BallotList ballots) {
      records.ensureCapacity(ballots.size());
      long epoch = -1;
      int[] nodeIndexes = {};
      for (int index = 0; index < ballots.size() && needsBallots(); index++) {
        EncodedRecord record = ballots.getRecord(index);
        if (record.epoch != epoch) {
          epoch = record.epoch;
          nodeIndexes = weights.getNodeIndexes(epoch);
        }
        addRecord(record, ballots.getChoice(index), nodeIndexes);
      }
    }

    private void addRecord(EncodedRecord record, Choice choice, int[] nodeIndexes) {
      boolean isCounted = missingWeight > 0;
      int previousBlankCount = blankCount;
      if (record.signerIndex >= 0) {
        addBallot(nodeIndexes[record.signerIndex], choice, isCounted);
      }
      for (int signerIndex : record.signerIndexes) {
        addBallot(nodeIndexes[signerIndex], choice, isCounted);
      }
      if (blankCount < previousBlankCount) {
        (isCounted ? records : lateRecords).add(record);
      }
    }

    private void addBallot(int nodeIndex, Choice choice, boolean isCounted) {
      if (nodeIndex >= 0 && !hasBallot[nodeIndex]) {
        hasBallot[nodeIndex] = true;
        blankCount--;
        if (isCounted) {
          column.set(nodeIndex, choice);
          missingWeight -= weights.snapshot.getWeight(nodeIndex);
        } else {
          lateColumn.set(nodeIndex, choice);
        }
      }
    }
  }
}
