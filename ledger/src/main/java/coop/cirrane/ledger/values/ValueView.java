package coop.cirrane.ledger.values;

import coop.cirrane.core.block.Head;
import coop.cirrane.ledger.table.StateSnapshot;

/** The map of values under one head. It stays readable, from any thread, until it is closed. */
public record ValueView(Head head, ValueProver prover, StateSnapshot snapshot)
    implements AutoCloseable {
  @Override
  public void close() {
    snapshot.close();
  }
}
