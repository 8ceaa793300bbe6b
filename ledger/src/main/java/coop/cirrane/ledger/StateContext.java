package coop.cirrane.ledger;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.SignatureScheme;

/** What all states of one state machine share. */
final class StateContext {
  final Genesis genesis;
  final SignatureScheme scheme;
  final LedgerStore store;
  final StateTable table;
  final EpochHistory epochs;
  final BatchCache batchCache = new BatchCache();

  /** The height up to which {@link #table} holds the overlays' rows. */
  long finalizedHeight;

  StateContext(Genesis genesis, SignatureScheme scheme, LedgerStore store, StateTable table) {
    this.genesis = genesis;
    this.scheme = scheme;
    this.store = store;
    this.table = table;
    epochs = new EpochHistory(genesis, store);
  }
}
