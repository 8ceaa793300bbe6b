package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import coop.cirrane.core.api.ArchiveStatus;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.TransitionRange;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.BallotCollector;
import coop.cirrane.ledger.archive.BundleStream;
import coop.cirrane.ledger.archive.BundleTooLargeException;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.archive.ProofArchive;
import coop.cirrane.ledger.archive.TallyArchive;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.values.ValueView;
import coop.cirrane.node.disk.ScratchWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Builds the answers of {@link LedgerArchive} from a {@link DiskLedgerStore}. */
final class DiskLedgerArchive implements LedgerArchive {
  /** The decoded blocks that tasks of {@link #prepareReceipts} hold. Later tasks read their own. */
  private static final int MAX_QUEUED_BLOCK_COUNT = 8;

  private static final long MAX_BUNDLE_BALLOT_BYTES = 4 << 20;

  private static final ScratchWriter PROOF_BUFFER = new ScratchWriter();

  private final AtomicInteger queuedBlockCount = new AtomicInteger();
  private final DiskLedgerStore store;
  private final Ledger ledger;
  private final BallotReader ballotReader;
  private final DiskProofArchive proofs;
  private final TallyArchive tallies;
  private final LatestValues latestValues;

  /** A carried batch has decisions in several epochs, each with its own ballots. */
  private record GroupKey(Digest openingHash, long epoch) {}

  private record BatchProofs(
      BlockHeader opening,
      IntFunction<SignedProposal> getProposal,
      IntFunction<List<Digest>> proveInclusion) {}

  DiskLedgerArchive(DiskLedgerStore store, StateMachine ledger) {
    this.store = store;
    this.ledger = ledger;
    ballotReader = new BallotReader(store);
    proofs = new DiskProofArchive(store, ledger);
    tallies = new DiskTallyArchive(store, ledger);
    latestValues = new LatestValues(store, ledger);
  }

  @Override
  public ProofArchive getProofs() {
    return proofs;
  }

  @Override
  public TallyArchive getTallies() {
    return tallies;
  }

  @Override
  public Optional<Head> findLatestHead() {
    return store.findLatestHead();
  }

  @Override
  public long getFirstHeldIndex() {
    return store.getManifest().getLastMissing().ledgerSize();
  }

  @Override
  public Optional<ArchiveStatus> findTierStatus() {
    return store.getBlocks().getArchived().findStatus();
  }

  @Override
  public Optional<Epoch> findEpoch(long epochNumber) {
    return ledger.findEpoch(epochNumber);
  }

  @Override
  public List<EpochTransition> readTransitions(long fromEpoch, long toEpoch) {
    return new TransitionRange(
        fromEpoch,
        toEpoch,
        number ->
            store
                .findTransition(number)
                .orElseThrow(
                    () -> new IllegalArgumentException("epoch " + number + " is not closed")));
  }

  @Override
  public OptionalLong findDecisionIndex(Digest proposalId) {
    byte[] value = store.getIndex().getState(IndexKeys.forProposal(proposalId));
    long ledgerIndex = value == null ? Long.MAX_VALUE : IndexKeys.readLastLong(value);
    return ledgerIndex >= getLedgerSize() || decidesOtherProposal(ledgerIndex, proposalId)
        ? OptionalLong.empty()
        : OptionalLong.of(ledgerIndex);
  }

  /** An index row has only a prefix of the ID. An unreadable entry fails the caller's own read. */
  private boolean decidesOtherProposal(long ledgerIndex, Digest proposalId) {
    try {
      return new EntryReader(store).getEntry(ledgerIndex).content()
              instanceof Entry.Decision decision
          && !decision.proposalId().equals(proposalId);
    } catch (HistoryUnavailableException _) {
      return false;
    }
  }

  @Override
  public List<EntryDetails> findDecisions(String idPrefix, int maxCount) {
    long ledgerSize = getLedgerSize();
    EntryReader reader = new EntryReader(store);
    byte[] lastKey =
        IndexKeys.forProposal(Digest.fromHex(Strings.padEnd(idPrefix, 2 * Digest.LENGTH, 'f')));
    SortedSet<Long> ledgerIndexes = new TreeSet<>();
    store
        .getIndex()
        .scanState(
            IndexKeys.forProposal(Digest.fromHex(Strings.padEnd(idPrefix, 2 * Digest.LENGTH, '0'))),
            Arrays.copyOf(lastKey, lastKey.length + 1),
            (_, value) ->
                ledgerIndexes.add(IndexKeys.readLastLong(value))
                    && ledgerIndexes.size() < maxCount);
    List<EntryDetails> decisions =
        ledgerIndexes.headSet(ledgerSize).stream()
            .map(reader::getDetails)
            .filter(details -> details.proposal().orElseThrow().id().toHex().startsWith(idPrefix))
            .toList();
    // Missing history can hold further matches, but no second outcome of one proposal.
    if (decisions.size() < (idPrefix.length() == 2 * Digest.LENGTH ? 1 : maxCount)) {
      reader.checkHeld(0, ledgerSize);
    }
    return decisions;
  }

  @Override
  public List<Entry> readEntries(long fromIndex, int maxCount) {
    return streamIndexes(fromIndex, maxCount).mapToObj(new EntryReader(store)::getEntry).toList();
  }

  @Override
  public List<EntryDetails> readEntryDetails(long fromIndex, int maxCount) {
    return streamIndexes(fromIndex, maxCount).mapToObj(new EntryReader(store)::getDetails).toList();
  }

  private LongStream streamIndexes(long fromIndex, int maxCount) {
    checkPage(fromIndex, maxCount);
    return LongStream.range(fromIndex, getLedgerSize()).limit(maxCount);
  }

  private static void checkPage(long fromIndex, int maxCount) {
    checkArgument(fromIndex >= 0, "the first index must be >= 0, got %s", fromIndex);
    checkArgument(
        maxCount >= 1 && maxCount <= MAX_PAGE_SIZE,
        "the entry count must be in 1..%s, got %s",
        MAX_PAGE_SIZE,
        maxCount);
  }

  @Override
  public EntryPage listEntries(EntryFilter filter, long fromIndex, long endIndex, int maxCount) {
    checkPage(fromIndex, maxCount);
    return new EntrySearch(store, filter, fromIndex, maxCount)
        .findPage(Math.min(endIndex, getLedgerSize()));
  }

  @Override
  public EntryPage listLastEntries(
      EntryFilter filter, long fromIndex, long endIndex, int maxCount) {
    checkPage(fromIndex, maxCount);
    return new ReverseEntrySearch(store, new EntryReader(store), filter, maxCount)
        .findPage(fromIndex, Math.min(endIndex, getLedgerSize()));
  }

  @Override
  public long findFirstIndexAt(long timeMs) {
    return new EntryReader(store).findFirstIndexAt(timeMs, getLedgerSize());
  }

  @Override
  public Optional<KeyValue> findLatestValue(String type, String key) {
    return latestValues.findValue(type, key);
  }

  @Override
  public ValueView openValues() {
    return latestValues.openView();
  }

  @Override
  public Optional<KeyValue> findValueAtSize(
      String type, String key, KeyValue latest, long ledgerSize) {
    return new ValueHistory(store, type, key, ledgerSize)
        .findInForce(latest, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  @Override
  public Optional<KeyValue> findValueInForce(
      String type, String key, KeyValue latest, long maxEntryTimeMs, long maxEffectiveMs) {
    return new ValueHistory(store, type, key, getLedgerSize())
        .findInForce(latest, maxEntryTimeMs, maxEffectiveMs);
  }

  @Override
  public KeyHistory readHistory(String type, String key, long endIndex, int maxCount, long nowMs) {
    return new ValueHistory(store, type, key, getLedgerSize()).readPage(endIndex, maxCount, nowMs);
  }

  @Override
  public ChoiceVector readRecordedChoices(long ledgerIndex) {
    if (ledgerIndex >= 0
        && ledgerIndex < getLedgerSize()
        && hasCount(new EntryReader(store).getEntry(ledgerIndex))) {
      EntryBallots ballots = proofs.readBallots(ledgerIndex);
      return ChoiceVector.create(ballots.counted().length(), ballots::getChoice);
    }
    return createLateReader(ledgerIndex).getRecordedChoices();
  }

  @Override
  public List<LateBallot> readLateBallots(long ledgerIndex) {
    return createLateReader(ledgerIndex).listLateBallots();
  }

  private LateBallotReader createLateReader(long ledgerIndex) {
    EntryReader reader = new EntryReader(store);
    return createLateReader(reader, getLegacyDecision(reader, ledgerIndex, getLedgerSize()));
  }

  private LateBallotReader createLateReader(EntryReader reader, Entry entry) {
    return new LateBallotReader(
        store,
        reader,
        ballotReader,
        number ->
            findEpoch(number)
                .orElseThrow(
                    () -> new HistoryUnavailableException("epoch " + number + " is just starting")),
        entry);
  }

  @Override
  public List<BallotProof> readBallots(
      BlockHeader opening, long epochNumber, int position, long lastHeight) {
    return List.copyOf(
        ballotReader
            .collectBallots(
                opening,
                getSnapshot(epochNumber),
                Map.of(position, lastHeight),
                Long.MAX_VALUE,
                new ByteWriter())
            .decodeProofs()
            .values());
  }

  @Override
  public Map<Long, EntryBallots> readBallots(List<Entry> entries, long lastHeight) {
    Map<Long, EntryBallots> ballotsByIndex =
        new HashMap<>(
            tallies.readBallots(
                entries.stream().filter(DiskLedgerArchive::hasCount).toList(), lastHeight));
    EntryReader reader = new EntryReader(store);
    for (Entry entry : entries) {
      if (!hasCount(entry) && entry.content() instanceof Entry.Decision) {
        LateBallotReader ballots = createLateReader(reader, entry);
        ballotsByIndex.put(
            entry.index(),
            EntryBallots.create(ballots.getCountedChoices(), ballots.getRecordedChoices()));
      }
    }
    return ballotsByIndex;
  }

  @Override
  public List<Digest> proveInclusion(long ledgerIndex, long ledgerSize) {
    checkLedgerSize(ledgerSize);
    return new EntryReader(store).proveInclusion(ledgerIndex, ledgerSize);
  }

  @Override
  public List<List<Digest>> proveInclusions(List<Long> ledgerIndexes, long ledgerSize) {
    return store
        .getParallelReads()
        .readAll(ledgerIndexes, index -> proveInclusion(index, ledgerSize));
  }

  @Override
  public List<Digest> proveConsistency(long oldSize, long newSize) {
    checkLedgerSize(newSize);
    return new EntryReader(store).proveConsistency(oldSize, newSize);
  }

  private void checkLedgerSize(long ledgerSize) {
    checkArgument(
        ledgerSize <= getLedgerSize(),
        "ledger_size must be <= %s, got %s",
        getLedgerSize(),
        ledgerSize);
  }

  @Override
  public Head selectHead(long ledgerIndex, long knownEpoch) {
    Head latest = findLatestHead().orElseThrow();
    long epochNumber =
        Math.max(
            knownEpoch,
            getDecisionEntry(new EntryReader(store), ledgerIndex, latest.header().ledgerSize())
                .epoch());
    return epochNumber >= latest.header().epoch()
        ? latest
        : readTransitions(epochNumber, epochNumber + 1).getFirst().closingHead();
  }

  @Override
  public Receipt createReceipt(long ledgerIndex, Head head, long knownEpoch) {
    return hasCount(
            getDecisionEntry(new EntryReader(store), ledgerIndex, head.header().ledgerSize()))
        ? proofs.createReceipt(
            ledgerIndex, head, Math.min(knownEpoch, head.header().epoch()), false)
        : createLegacyReceipt(ledgerIndex, head, knownEpoch);
  }

  @Override
  public BundleStream openBundleStream(UnaryOperator<List<EpochTransition>> editTransitions) {
    BundleStream rangeStream = proofs.openBundleStream(editTransitions);
    return (ledgerIndexes, followingDecisions, head, knownEpoch) -> {
      EntryReader reader = new EntryReader(store);
      List<Long> legacyIndexes =
          ledgerIndexes.stream()
              .takeWhile(
                  index ->
                      store.getPreparedReceipts().findDecided(index) == null
                          && !hasCount(getDecisionEntry(reader, index, head.header().ledgerSize())))
              .toList();
      if (legacyIndexes.isEmpty()) {
        return rangeStream.writeBundle(ledgerIndexes, followingDecisions, head, knownEpoch);
      }
      for (int count = legacyIndexes.size(); ; count = Math.ceilDiv(count, 2)) {
        try {
          byte[] bundle =
              encodeBundle(legacyIndexes.subList(0, count), head, knownEpoch, editTransitions);
          ledgerIndexes.headSet(legacyIndexes.get(count - 1), true).clear();
          return bundle;
        } catch (BundleTooLargeException _) {
          // A bundle of one receipt is never too large.
        }
      }
    };
  }

  @Override
  public ReceiptBundle createBundle(List<Long> ledgerIndexes, Head head, long knownEpoch) {
    List<List<EpochTransition>> omittedLists = new ArrayList<>();
    byte[] bundle =
        encodeBundle(
            ledgerIndexes,
            head,
            knownEpoch,
            transitions -> {
              omittedLists.add(transitions);
              return List.of();
            });
    return ByteReader.decode(bundle, ReceiptBundle::read).withTransitions(omittedLists.getFirst());
  }

  private byte[] encodeBundle(
      List<Long> ledgerIndexes,
      Head head,
      long knownEpoch,
      UnaryOperator<List<EpochTransition>> editTransitions) {
    ByteWriter writer = new ByteWriter();
    checkArgument(!ledgerIndexes.isEmpty(), "ledgerIndexes must not be empty");
    checkArgument(knownEpoch >= 0, "the known epoch must be >= 0, got %s", knownEpoch);
    EntryReader reader = new EntryReader(store);
    BlockHeader header = head.header();
    reader.checkHead(head);
    Map<GroupKey, List<Entry>> entriesByBatch = new LinkedHashMap<>();
    long firstEpoch = Math.min(knownEpoch, header.epoch());
    for (long ledgerIndex : ledgerIndexes.stream().sorted().toList()) {
      Entry entry = getLegacyDecision(reader, ledgerIndex, header.ledgerSize());
      entriesByBatch
          .computeIfAbsent(
              new GroupKey(((Entry.Decision) entry.content()).openingHash(), entry.epoch()),
              _ -> new ArrayList<>())
          .add(entry);
      firstEpoch = entry.epoch() < knownEpoch ? 0 : firstEpoch;
    }
    List<EpochTransition> transitions = readTransitions(firstEpoch, header.epoch());
    ReceiptBundle.writePrefix(
        writer, editTransitions.apply(transitions), head, entriesByBatch.size());
    long freeByteCount = ledgerIndexes.size() == 1 ? Long.MAX_VALUE : MAX_BUNDLE_BALLOT_BYTES;
    for (Map.Entry<GroupKey, List<Entry>> group : entriesByBatch.entrySet()) {
      BatchProofs batch = getBatchProofs(reader, group.getKey().openingHash());
      Map<Integer, Long> lastHeightsByPosition = new HashMap<>();
      List<ReceiptBundle.Item> items = new ArrayList<>();
      for (Entry entry : group.getValue()) {
        int position = ((Entry.Decision) entry.content()).position();
        lastHeightsByPosition.put(position, reader.getBlockOfEntry(entry.index()).height());
        items.add(
            new ReceiptBundle.Item(
                batch.getProposal().apply(position),
                batch.proveInclusion().apply(position),
                entry,
                reader.proveInclusion(entry.index(), header.ledgerSize())));
      }
      BallotCollector ballots =
          ballotReader.collectBallots(
              batch.opening(),
              getSnapshot(group.getKey().epoch()),
              lastHeightsByPosition,
              freeByteCount,
              PROOF_BUFFER.take());
      freeByteCount -= ballots.getByteCount();
      ReceiptBundle.Group.writeParts(writer, batch.opening(), ballots::writeProofs, items);
    }
    return writer.toBytes();
  }

  @Override
  public Runnable prepareReceipts(
      ExecutedBlock executed, Predicate<Digest> isSubscribed, Predicate<Digest> needsReceipt) {
    Block block = executed.block();
    if (block.header().extension().isEmpty()) {
      return () -> {};
    }
    BitSet positions = new BitSet();
    List<SignedProposal> proposals = block.listProposals();
    for (int position = 0; position < proposals.size(); position++) {
      positions.set(position, isSubscribed.test(proposals.get(position).id()));
    }
    List<Entry> entries = executed.entries();
    BitSet awaitedEntries = new BitSet();
    for (int offset = 0; offset < entries.size(); offset++) {
      awaitedEntries.set(
          offset,
          entries.get(offset).content() instanceof Entry.Decision decision
              && needsReceipt.test(decision.proposalId()));
    }
    var demand = new PreparedReceipts.Demand(positions, awaitedEntries);
    // The task must not keep the block's state alive.
    Snapshot snapshot = executed.epoch().snapshot();
    long height = block.header().height();
    if (queuedBlockCount.get() >= MAX_QUEUED_BLOCK_COUNT) {
      return () -> prepareStoredBlock(height, snapshot, demand);
    }
    queuedBlockCount.incrementAndGet();
    return () -> {
      queuedBlockCount.decrementAndGet();
      store.getPreparedReceipts().addBlock(block, snapshot, entries, demand);
    };
  }

  private void prepareStoredBlock(long height, Snapshot snapshot, PreparedReceipts.Demand demand) {
    PreparedReceipts prepared = store.getPreparedReceipts();
    if (prepared.isTracking() || !demand.subscribedPositions().isEmpty()) {
      store
          .findArchivedBlock(height)
          .ifPresent(
              archived ->
                  prepared.addBlock(archived.block(), snapshot, archived.entries(), demand));
    }
  }

  void trimCaches() {
    ballotReader.trimCaches();
    proofs.trimCaches();
    store.getDecodedBlocks().removeExpiredBlocks();
    findLatestHead()
        .ifPresent(
            head -> store.getPreparedReceipts().removeUnusedProposals(head.header().timestampMs()));
  }

  private BatchProofs getBatchProofs(EntryReader reader, Digest openingHash) {
    Optional<PackedBatch> packed = ledger.findPackedBatch(openingHash);
    if (packed.isPresent()) {
      return new BatchProofs(
          packed.get().openingHeader(), packed.get()::getProposal, packed.get()::proveInclusion);
    }
    ArchivedBlock opening = reader.getOpeningBlock(openingHash);
    return new BatchProofs(
        opening.header(), opening::getProposal, opening.buildBatchTree()::proveInclusion);
  }

  private static Entry getDecisionEntry(EntryReader reader, long ledgerIndex, long ledgerSize) {
    checkArgument(
        ledgerIndex >= 0 && ledgerIndex < ledgerSize,
        "entry %s is not under a head of ledger_size %s",
        ledgerIndex,
        ledgerSize);
    Entry entry = reader.getEntry(ledgerIndex);
    checkArgument(
        entry.content() instanceof Entry.Decision, "entry %s is not a decision", ledgerIndex);
    return entry;
  }

  private static Entry getLegacyDecision(EntryReader reader, long ledgerIndex, long ledgerSize) {
    Entry entry = getDecisionEntry(reader, ledgerIndex, ledgerSize);
    checkArgument(
        !hasCount(entry),
        "entry %s has rules version 4, whose proofs have another format",
        ledgerIndex);
    return entry;
  }

  private static boolean hasCount(Entry entry) {
    return entry.content() instanceof Entry.Decision decision && decision.count().isPresent();
  }

  private Snapshot getSnapshot(long epochNumber) {
    return ledger.findEpoch(epochNumber).orElseThrow().snapshot();
  }
}
