package coop.cirrane.node.storage;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.ChainHistory;
import coop.cirrane.ledger.archive.DamagedBlockException;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads the history of a {@link DiskLedgerStore}. */
final class DiskChainHistory implements ChainHistory {
  private final DiskLedgerStore store;
  private final EntryReader reader;

  DiskChainHistory(DiskLedgerStore store) {
    this.store = store;
    reader = new EntryReader(store);
  }

  @Override
  public Optional<FinalBlock> findBlock(long height) {
    return findHeld(() -> reader.getBlock(height))
        .map(archived -> new FinalBlock(archived.block(), archived.entries()));
  }

  @Override
  public Optional<Opening> findOpening(Digest openingHash) {
    return findHeld(() -> reader.getOpeningBlock(openingHash))
        .map(archived -> new Opening(archived.header(), index -> archived.getProposal(index).id()));
  }

  @Override
  public void scanBallotHeights(AddedBallots filter, long fromHeight, LongPredicate visitor) {
    BallotIndex.scanHeights(
        store.getIndex(), filter, fromHeight, store.getManifest().tip().height() + 1, visitor);
  }

  @Override
  public Optional<Entry> findDecision(Digest proposalId) {
    // The key holds only a prefix of the ID.
    return Optional.ofNullable(store.getIndex().getState(IndexKeys.forProposal(proposalId)))
        .flatMap(value -> findHeld(() -> reader.getEntry(IndexKeys.readLastLong(value))))
        .filter(entry -> ((Entry.Decision) entry.content()).proposalId().equals(proposalId));
  }

  @Override
  public boolean hasDecision(Digest proposalId) {
    if (store.getIndex().getState(IndexKeys.forProposal(proposalId)) != null) {
      return true;
    }
    reader.checkHeld(0, store.getManifest().tip().ledgerSize());
    return false;
  }

  @Override
  public Optional<List<Digest>> proveInclusion(long ledgerIndex, long ledgerSize) {
    return findHeld(() -> reader.proveInclusion(ledgerIndex, ledgerSize));
  }

  @Override
  public Optional<LateRow> findLateRow(Digest proposalId, LateRow start) {
    return Stream.concat(
            findFirstRow(
                IndexKeys.forLateBallot(
                    proposalId, start.epoch(), start.signerIndex(), start.height()),
                IndexKeys.forLateBallot(proposalId, Long.MAX_VALUE, 0, 0))
                .stream(),
            findFirstRow(
                IndexKeys.forVersion2LateBallot(
                    proposalId, start.epoch(), start.signerIndex(), start.height()),
                IndexKeys.forVersion2LateBallot(proposalId, Long.MAX_VALUE, 0, 0))
                .stream())
        .min(
            Comparator.comparingLong(LateRow::epoch)
                .thenComparingInt(LateRow::signerIndex)
                .thenComparingLong(LateRow::height));
  }

  private Optional<LateRow> findFirstRow(byte[] startKey, byte[] endKey) {
    List<LateRow> rows = new ArrayList<>();
    store
        .getIndex()
        .scanState(
            startKey,
            endKey,
            (key, _) -> {
              ByteBuffer suffix = ByteBuffer.wrap(key, key.length - 3 * Long.BYTES, 3 * Long.BYTES);
              rows.add(new LateRow(suffix.getLong(), (int) suffix.getLong(), suffix.getLong()));
              return false;
            });
    return rows.stream().findFirst();
  }

  private static <T> Optional<T> findHeld(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (DamagedBlockException e) {
      throw e;
    } catch (HistoryUnavailableException e) {
      return Optional.empty();
    }
  }
}
