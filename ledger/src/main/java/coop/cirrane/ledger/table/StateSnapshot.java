package coop.cirrane.ledger.table;

/** The state table as it was at one instant between two writes. */
public interface StateSnapshot extends StateReader, AutoCloseable {
  @Override
  void close();
}
