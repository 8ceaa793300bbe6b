package coop.cirrane.node.storage;

import com.google.common.collect.Iterables;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.receipt.BallotColumn;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.BallotCollector;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.storage.LateRowIndex.LateRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** Reads the ballots that the chain recorded on one proposal after its outcome. Not thread-safe. */
final class LateBallotReader {
  private final DiskLedgerStore store;
  private final BallotReader ballotReader;
  private final LongFunction<Epoch> getEpoch;
  private final EntryReader entryReader;
  private final Entry entry;
  private final Entry.Decision decision;
  private final ArchivedBlock opening;
  private final long decidingHeight;

  /** A block's sheets and leaves precede its late records. */
  private final NavigableMap<Long, List<LateBallot>> ballotsByHeight = new TreeMap<>();

  private final List<BallotProof> countedBallots = new ArrayList<>();

  LateBallotReader(
      DiskLedgerStore store,
      EntryReader entryReader,
      BallotReader ballotReader,
      LongFunction<Epoch> getEpoch,
      Entry entry) {
    this.store = store;
    this.ballotReader = ballotReader;
    this.getEpoch = getEpoch;
    this.entry = entry;
    this.entryReader = entryReader;
    decision = (Entry.Decision) entry.content();
    opening = entryReader.getOpeningBlock(decision.openingHash());
    decidingHeight = entryReader.getBlockOfEntry(entry.index()).height();
    checkNoLaterGap();
    readBatchBallots();
    readLateRecords();
  }

  /** Late ballots are found through index rows, which the blocks of a gap lack. */
  private void checkNoLaterGap() {
    Manifest manifest = store.getManifest();
    if (decidingHeight < manifest.getLastMissing().height()) {
      throw new HistoryUnavailableException(
          "the blocks after "
              + manifest.getContiguous().height()
              + " can hold late ballots, and are not backfilled yet");
    }
  }

  /**
   * Returns in chain order the first late ballot of each node of the entry's snapshot, so at most
   * one per node, however many epochs repeat it.
   */
  List<LateBallot> listLateBallots() {
    Snapshot snapshot = getEpoch.apply(entry.epoch()).snapshot();
    BitSet listedNodes = new BitSet();
    List<LateBallot> firstBallots = new ArrayList<>();
    for (LateBallot late : Iterables.concat(ballotsByHeight.values())) {
      int listedCount = listedNodes.cardinality();
      late.streamSignersIn(snapshot, getEpoch.apply(late.epoch()).snapshot())
          .forEach(listedNodes::set);
      if (listedNodes.cardinality() > listedCount) {
        firstBallots.add(late);
      }
    }
    return firstBallots;
  }

  ChoiceVector getCountedChoices() {
    return BallotColumn.count(getEpoch.apply(entry.epoch()).snapshot(), countedBallots, decision)
        .choicesByNode();
  }

  /** Returns each node's first choice, counted or late. */
  ChoiceVector getRecordedChoices() {
    Snapshot snapshot = getEpoch.apply(entry.epoch()).snapshot();
    return LateBallot.addLateChoices(
        getCountedChoices(), snapshot, decision, listLateBallots(), getEpoch);
  }

  /** A batch that a boundary carried over takes late ballots in the later epochs too. */
  private void readBatchBallots() {
    for (long epoch = entry.epoch(); epoch >= 0; ) {
      BallotCollector collector =
          ballotReader.collectBallots(
              opening.header(),
              getEpoch.apply(epoch).snapshot(),
              Map.of(decision.position(), Long.MAX_VALUE),
              Long.MAX_VALUE,
              new ByteWriter());
      for (Map.Entry<Long, BallotProof> item : collector.decodeProofs().entries()) {
        BallotProof proof = item.getValue();
        long height = item.getKey();
        if (height > decidingHeight) {
          addBallot(height, new LateBallot(epoch, proof, null));
        } else {
          countedBallots.add(proof);
        }
      }
      long[] nextEpoch = {-1};
      BallotIndex.scanHeights(
          store.getIndex(),
          collector.createFilter(),
          store.getFirstHeight(epoch + 1),
          store.getManifest().tip().height() + 1,
          height -> {
            nextEpoch[0] = entryReader.getBlock(height).header().epoch();
            return false;
          });
      epoch = nextEpoch[0];
    }
  }

  /** Seeks past a signer's further rows, so that repeating a late ballot slows no reader. */
  private void readLateRecords() {
    Digest proposalId = decision.proposalId();
    long deadlineMs = opening.getProposal(decision.position()).proposal().deadlineMs();
    LateRowIndex index = new LateRowIndex(store);
    LateRow row = index.findLateRow(proposalId, new LateRow(entry.epoch(), 0, 0)).orElse(null);
    while (row != null) {
      long epoch = row.epoch();
      int signerIndex = row.signerIndex();
      long height = row.height();
      boolean isLate = height > decidingHeight;
      if (isLate) {
        Block block = entryReader.getBlock(height).block();
        block.getBody().lateBallots().stream()
            .filter(
                record ->
                    block.header().timestampMs() <= deadlineMs
                        && record.signerIndex() == signerIndex
                        && record.items().stream()
                            .anyMatch(item -> item.proposalId().equals(proposalId)))
            .findFirst()
            .ifPresent(record -> addBallot(height, new LateBallot(epoch, null, record)));
      }
      LateRow next = new LateRow(epoch, signerIndex + (isLate ? 1 : 0), decidingHeight + 1);
      row = index.findLateRow(proposalId, next).orElse(null);
    }
  }

  private void addBallot(long height, LateBallot ballot) {
    ballotsByHeight.computeIfAbsent(height, _ -> new ArrayList<>()).add(ballot);
  }
}
