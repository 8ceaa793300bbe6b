package coop.cirrane.ledger.state;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.tally.TallyCache;
import java.util.Optional;
import java.util.function.BiConsumer;

/** What all states of one state machine share. */
public final class StateContext {
  public final Genesis genesis;
  public final SignatureScheme scheme;
  public final LedgerStore store;

  /** The highest rules version whose blocks the state machine executes. */
  public final int latestRulesVersion;

  public final StateTable table;
  public final BiConsumer<ExecutedBlock, Optional<Head>> storeBlock;
  public final EpochHistory epochs;
  public final OpenedIndex openedIndex;
  final VersionCache versionCache;
  final SummaryIndex summaryIndex;
  public final Offenders offenders;
  public final MemoryLimits limits;
  public final BatchCache batchCache;
  public final TallyCache tallyCache;

  /** The height up to which {@link #table} holds the overlays' rows. */
  public long finalizedHeight;

  /** {@link BatchIndex#indexedHeight} of the finalized state. */
  long finalizedIndexedHeight;

  /** Opens the active state of {@code store}. */
  public StateContext(
      Genesis genesis, SignatureScheme scheme, LedgerStore store, int latestRulesVersion) {
    this(genesis, scheme, store, latestRulesVersion, StateTable.openActive(store), store::append);
  }

  public StateContext(
      Genesis genesis,
      SignatureScheme scheme,
      LedgerStore store,
      int latestRulesVersion,
      StateTable table,
      BiConsumer<ExecutedBlock, Optional<Head>> storeBlock) {
    this.storeBlock = storeBlock;
    this.genesis = genesis;
    this.scheme = scheme;
    this.store = store;
    this.latestRulesVersion = latestRulesVersion;
    this.table = table;
    openedIndex = new OpenedIndex(table);
    limits = store.getMemoryLimits();
    versionCache = new VersionCache(limits.versionKeyCount());
    summaryIndex = new SummaryIndex(table, limits.summaryByteCount());
    batchCache = new BatchCache(limits);
    tallyCache = new TallyCache(table, limits.tallyByteCount());
    offenders = new Offenders(store);
    epochs = new EpochHistory(genesis, store);
  }

  /** Returns a context of the same state with empty caches, for a state that is loaded again. */
  public StateContext reopen() {
    return new StateContext(genesis, scheme, store, latestRulesVersion, table, storeBlock);
  }

  /** Returns a final block from the history or from a checkpoint's rows. Thread-safe. */
  public Optional<Block> findStoredBlock(long height, Digest hash) {
    return store
        .findBlock(height)
        .filter(stored -> stored.hash().equals(hash))
        .or(
            () ->
                Optional.ofNullable(table.getState(StateKeys.forImportedBlock(height)))
                    .map(row -> ByteReader.decode(row, Block::read)));
  }
}
