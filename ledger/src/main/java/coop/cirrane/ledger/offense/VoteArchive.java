package coop.cirrane.ledger.offense;

import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.table.StateChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The rows in which a node keeps the consensus votes of past windows, and its nullifications. No
 * hash covers them. A row is durable no later than any block that is committed after its write. The
 * thread that commits blocks writes, and any thread reads. See journal/vote-table.md.
 */
public record VoteArchive(LedgerStore store) {
  /** Both are above the namespaces of the states and of the header log. */
  private static final byte WINDOW_NAMESPACE = 0x20;

  private static final byte NULLIFICATION_NAMESPACE = 0x21;

  /** Returns the row of the window that holds {@code view}. */
  public Optional<byte[]> findWindow(EpochView view) {
    return Optional.ofNullable(store.getState(createKey(WINDOW_NAMESPACE, view)));
  }

  public void putWindow(EpochView view, byte[] row) {
    store.writeState(List.of(new StateChange.Put(createKey(WINDOW_NAMESPACE, view), row)));
  }

  public void deleteWindowsBefore(EpochView floor) {
    store.writeState(List.of(createDeletion(WINDOW_NAMESPACE, floor)));
  }

  /** Returns the nullification with the lowest view in the window that holds {@code view}. */
  public Optional<Certificate> findNullification(EpochView view) {
    return Optional.ofNullable(store.getState(createKey(NULLIFICATION_NAMESPACE, view)))
        .map(row -> ByteReader.decode(row, Certificate::read));
  }

  /** Requires a verified nullification. The lowest of a window conflicts with the most votes. */
  public void addNullification(long epochNumber, Certificate nullification) {
    EpochView view = new EpochView(epochNumber, nullification.view());
    if (findNullification(view).filter(held -> held.view() <= view.view()).isEmpty()) {
      byte[] key = createKey(NULLIFICATION_NAMESPACE, view);
      store.writeState(List.of(new StateChange.Put(key, nullification.encode())));
    }
  }

  /** Deletes the nullifications of the windows before that of a pruned block. */
  public void deleteNullificationsBefore(EpochView floor) {
    store.writeState(List.of(createDeletion(NULLIFICATION_NAMESPACE, floor)));
  }

  /**
   * Returns the stored finalizations of the window that holds {@code view}. It reads the window's
   * blocks, after a binary search. Throws {@link HistoryUnavailableException} for a damaged block.
   */
  public List<Certificate> listFinalizations(EpochView view) {
    EpochView start = view.toWindowStart();
    long height = 1;
    long endHeight = store.findLatestHead().map(head -> head.header().height()).orElse(0L);
    while (height < endHeight) {
      long middle = (height + endHeight) / 2;
      if (store
          .findHistoryBlock(middle)
          .filter(block -> !block.header().epochView().isBefore(start))
          .isPresent()) {
        endHeight = middle;
      } else {
        height = middle + 1;
      }
    }
    List<Certificate> finalizations = new ArrayList<>();
    while (true) {
      Head head = store.readChain(height, 0, 1).map(ChainSegment::head).orElse(null);
      if (head == null || !head.header().epochView().toWindowStart().equals(start)) {
        return finalizations;
      }
      finalizations.add(head.toCertificate());
      height = head.header().height() + 1;
    }
  }

  private static StateChange createDeletion(byte namespace, EpochView floor) {
    return new StateChange.DeleteRange(
        createKey(namespace, EpochView.FIRST), createKey(namespace, floor));
  }

  private static byte[] createKey(byte namespace, EpochView view) {
    return new ByteWriter().writeByte(namespace).write(view.toWindowStart()).toBytes();
  }
}
