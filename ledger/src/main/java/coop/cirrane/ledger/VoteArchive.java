package coop.cirrane.ledger;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.table.StateChange;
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

  private static StateChange createDeletion(byte namespace, EpochView floor) {
    return new StateChange.DeleteRange(
        createKey(namespace, EpochView.FIRST), createKey(namespace, floor));
  }

  private static byte[] createKey(byte namespace, EpochView view) {
    return new ByteWriter().writeByte(namespace).write(view.toWindowStart()).toBytes();
  }
}
