package coop.cirrane.ledger.checkpoint;

import com.google.common.primitives.Bytes;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.CheckpointBase;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.OpenedList;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.state.StateLog;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.state.WordPairSet;
import coop.cirrane.ledger.table.Namespaces;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.values.MapImport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Verifies a checkpoint while it copies it into the staging namespace, and then activates it in one
 * write. Until then the active state is untouched. Rows that an interrupted import staged are kept
 * if the new checkpoint has the same ones. Memory use is bounded.
 */
public final class CheckpointImport {
  private static final int WINDOW_ROW_COUNT = 16_384;
  private static final int MAX_UNWRITTEN_BYTES = 1 << 20;

  /** These take 32 MB. Each mention of a further key costs a read of the store. */
  private static final int MAX_MEMORY_KEY_COUNT = 1_500_000;

  private final StateContext context;
  private final SignatureScheme scheme;
  private final int latestRulesVersion;
  private final LedgerStore store;
  private final CheckpointSource source;
  private final Namespaces namespaces;
  private final StateTable staging;
  private final List<StateChange> unwrittenChanges = new ArrayList<>();

  /**
   * The hashes of the keys that the log has named, under a salt that was unknown when they were
   * chosen.
   */
  private final WordPairSet loggedKeys = new WordPairSet();

  private final byte[] keySalt;
  private final int maxMemoryKeyCount;
  private int unwrittenByteCount;

  /** The hash that the next older log segment must have. */
  private Digest segmentHash = Digest.ZERO;

  private CheckpointImport(
      StateContext context, CheckpointSource source, Digest keySalt, int maxMemoryKeyCount) {
    this.keySalt = keySalt.toBytes();
    this.maxMemoryKeyCount = maxMemoryKeyCount;
    this.context = context;
    scheme = context.scheme;
    latestRulesVersion = context.latestRulesVersion;
    store = context.store;
    this.source = source;
    namespaces = Namespaces.read(store);
    staging = new StateTable(store, namespaces.getStaging());
  }

  /** Moves {@code ledger} to the offered checkpoint. No other thread may use {@code ledger}. */
  public static void importCheckpoint(
      StateMachine ledger, CheckpointOffer offer, CheckpointSource source)
      throws CheckpointException {
    importCheckpoint(ledger, offer, source, MAX_MEMORY_KEY_COUNT);
  }

  public static void importCheckpoint(
      StateMachine ledger, CheckpointOffer offer, CheckpointSource source, int maxMemoryKeyCount)
      throws CheckpointException {

    HistoryBackfill.deleteStateIfComplete(ledger.getContext().store);
    new CheckpointImport(
            ledger.getContext(), source, offer.head().header().stateHash(), maxMemoryKeyCount)
        .install(ledger.getFinalizedState(), offer);
    ledger.reloadState();
  }

  private void install(LedgerState localState, CheckpointOffer offer) throws CheckpointException {
    Tip tip;
    try {
      tip = ByteReader.decode(offer.tipRow(), Tip::read);
    } catch (DecodingException e) {
      throw new CheckpointException("the state root is invalid: " + e.getMessage());
    }
    BlockHeader header = tip.header();
    require(
        header.computeHash().equals(offer.head().header().computeChainHash()),
        "the state root belongs to another head");
    require(header.height() > localState.height(), "the checkpoint is not above the local height");
    List<EpochTransition> transitions = verifyHead(localState.epoch(), offer.head());
    // The backfill finds a fork that the heads alone do not show.
    BlockHeader nextFinal =
        transitions.isEmpty()
            ? offer.head().header()
            : transitions.getFirst().closingHead().header();
    require(
        store.findLatestHead().filter(local -> local.header().excludes(nextFinal)).isEmpty(),
        "the checkpoint is on another branch than the local head");

    // EngineImport verifies the blocks that an interrupted import has staged.
    byte[] firstBlockKey = StateKeys.forImportedBlock(0);
    store.writeState(
        List.of(
            staging.createDeleteRange(StateKeys.forTip(), firstBlockKey),
            staging.createDeleteRange(
                header.extension().isPresent()
                    ? StateKeys.forImportedBlock(Long.MAX_VALUE)
                    : firstBlockKey,
                StateKeys.forCommittedStart()),
            MapImport.createDeletion(staging)));
    fetchLog(tip);
    deleteUnexpectedRows();
    fetchMissingRows();
    if (header.extension().isPresent()) {
      new EngineImport(store, staging, source, header).fetchAll();
    } else {
      fetchOpeningBlocks(header);
    }
    indexOpenedIds(header.timestampMs());

    List<StateChange> changes = new ArrayList<>(namespaces.activateStaging(header.height()));
    changes.add(
        staging.createDeleteRange(
            StateKeys.forExpectedHash(StateKeys.forCommittedStart()),
            StateKeys.forExpectedHash(StateKeys.forCommittedEnd())));
    changes.add(staging.createPut(StateKeys.forTip(), offer.tipRow()));
    changes.addAll(
        AncestorHashes.resetAnchors(new StateTable(store, namespaces.getOldest()), header));
    store.installCheckpoint(
        new CheckpointBase(offer.head(), transitions, tip.root().entries().getFrontier()), changes);
  }

  /** Returns the verified transitions from {@code localEpoch} to the epoch after {@code head}. */
  private List<EpochTransition> verifyHead(Epoch localEpoch, Head head) throws CheckpointException {
    List<EpochTransition> transitions = new ArrayList<>();
    Deque<EpochTransition> unverified = new ArrayDeque<>();
    Epoch epoch = localEpoch;
    while (true) {
      if (epoch.rulesVersion() > latestRulesVersion) {
        throw new UnsupportedRulesException(epoch.number(), epoch.rulesVersion());
      }
      if (epoch.number() >= head.header().epoch()) {
        require(head.verify(scheme, epoch), "the head has no valid finalization");
        if (!head.header().closesEpoch()) {
          return transitions;
        }
      }
      if (unverified.isEmpty()) {
        unverified.addAll(source.fetchTransitions(epoch.number()));
      }
      transitions.add(unverified.remove());
      try {
        epoch = transitions.getLast().verifyAndApply(scheme, epoch);
      } catch (IllegalArgumentException e) {
        throw new CheckpointException("an epoch transition is invalid: " + e.getMessage());
      }
      if (epoch.number() > head.header().epoch()) {
        return transitions;
      }
    }
  }

  /** Walks the hash chain backward, so that each segment is verified when it arrives. */
  private void fetchLog(Tip tip) throws CheckpointException {
    StateLog log = tip.root().log();
    segmentHash = log.hash();
    long height = tip.header().height();
    while (height >= log.baseHeight()) {
      List<RowRequest> requests = new ArrayList<>();
      for (; height >= log.baseHeight() && requests.size() < WINDOW_ROW_COUNT; height--) {
        requests.add(new RowRequest(StateKeys.forLogSegment(height), Digest.ZERO));
      }
      source.fetchRows(requests, true, this::acceptSegment);
    }
    writeChanges();
  }

  private boolean acceptSegment(RowRequest request, byte[] segment) {
    if (!Digest.hash(segment).equals(segmentHash)) {
      return false;
    }
    // A row that a block changes and its sweep then deletes is listed twice; the last item counts.
    Map<byte[], byte[]> hashes = Overlay.createRowMap();
    segmentHash =
        StateLog.readSegment(
            new ByteReader(segment),
            (key, hash) -> {
              if (hashes.containsKey(key) || isNewestMention(key)) {
                hashes.put(key, hash.toBytes());
              }
            });
    hashes.forEach((key, hash) -> stageRow(StateKeys.forExpectedHash(key), hash));
    stageRow(request.key(), segment);
    if (loggedKeys.size() == maxMemoryKeyCount) {
      writeChanges();
    }
    return true;
  }

  private boolean isNewestMention(byte[] key) {
    Digest hash = Digest.hash(Bytes.concat(keySalt, key));
    if (loggedKeys.contains(hash.word0(), hash.word1())) {
      return false;
    }
    if (loggedKeys.size() == maxMemoryKeyCount) {
      return staging.getState(StateKeys.forExpectedHash(key)) == null;
    }
    loggedKeys.add(hash.word0(), hash.word1());
    return true;
  }

  private void deleteUnexpectedRows() {
    staging.scanState(
        StateKeys.forCommittedStart(),
        StateKeys.forCommittedEnd(),
        (key, value) -> {
          if (!Arrays.equals(
              staging.getState(StateKeys.forExpectedHash(key)), Digest.hash(value).toBytes())) {
            stageChange(staging.createDelete(key), key.length);
          }
          return true;
        });
    writeChanges();
  }

  private void fetchMissingRows() throws CheckpointException {
    byte[] fromKey = StateKeys.forExpectedHash(StateKeys.forCommittedStart());
    while (true) {
      List<RowRequest> requests = new ArrayList<>();
      staging.scanState(
          fromKey,
          StateKeys.forExpectedHash(StateKeys.forCommittedEnd()),
          (expectedHashKey, hash) -> {
            RowRequest request =
                new RowRequest(
                    Arrays.copyOfRange(expectedHashKey, 1, expectedHashKey.length),
                    Digest.fromBytes(hash));
            if (!request.hash().isZero() && staging.getState(request.key()) == null) {
              requests.add(request);
            }
            return requests.size() < WINDOW_ROW_COUNT;
          });
      if (requests.isEmpty()) {
        return;
      }
      fetchAndStage(requests, (request, value) -> Digest.hash(value).equals(request.hash()));
      fromKey = StateKeys.forExpectedHash(StateKeys.getSuccessor(requests.getLast().key()));
    }
  }

  private void fetchOpeningBlocks(BlockHeader tipHeader) throws CheckpointException {
    Map<Long, Digest> hashesByHeight = new TreeMap<>();
    ChainState.readBatches(context, staging, tipHeader)
        .forEach(batch -> hashesByHeight.put(batch.height(), batch.hash()));
    fetchAndStage(
        hashesByHeight.keySet().stream()
            .map(height -> new RowRequest(StateKeys.forImportedBlock(height), Digest.ZERO))
            .toList(),
        (request, value) -> {
          try {
            return ByteReader.decode(value, Block::read)
                .hash()
                .equals(hashesByHeight.get(StateKeys.readHeight(request.key())));
          } catch (DecodingException e) {
            return false;
          }
        });
  }

  private void indexOpenedIds(long timestampMs) {
    OpenedList.scanIds(
        staging,
        false,
        timestampMs,
        id -> stageChange(OpenedList.createIndexRow(staging, id), OpenedId.BYTE_COUNT));
    writeChanges();
  }

  private void fetchAndStage(List<RowRequest> requests, BiPredicate<RowRequest, byte[]> isValid)
      throws CheckpointException {
    try {
      source.fetchRows(
          requests,
          false,
          (request, value) -> {
            boolean isAccepted = isValid.test(request, value);
            if (isAccepted) {
              stageRow(request.key(), value);
            }
            return isAccepted;
          });
    } finally {
      writeChanges();
    }
  }

  private void stageRow(byte[] key, byte[] value) {
    stageChange(staging.createPut(key, value), key.length + value.length);
  }

  private void stageChange(StateChange change, int byteCount) {
    unwrittenChanges.add(change);
    unwrittenByteCount += byteCount;
    if (unwrittenByteCount >= MAX_UNWRITTEN_BYTES) {
      writeChanges();
    }
  }

  private void writeChanges() {
    store.writeState(List.copyOf(unwrittenChanges));
    unwrittenChanges.clear();
    unwrittenByteCount = 0;
  }

  private static void require(boolean condition, String message) throws CheckpointException {
    if (!condition) {
      throw new CheckpointException(message);
    }
  }
}
