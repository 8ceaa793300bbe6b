package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochTransition;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.receipt.BallotColumn;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Builds the answers of {@link LedgerArchive} from a {@link DiskLedgerStore}. */
final class DiskLedgerArchive implements LedgerArchive {
  private static final int MAX_CACHED_BATCH_COUNT = 8;
  private static final int MAX_CACHED_AGE_BLOCKS = 64;

  private final DiskLedgerStore store;
  private final Ledger ledger;

  /** Lets the bundles that follow one commit share the batch's tree and records. */
  private final Cache<BatchKey, BatchProofs> recentBatches =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED_BATCH_COUNT).build();

  private record BatchKey(Digest openingHash, long decidingHeight) {}

  private record BatchProofs(ArchivedBlock opening, MerkleTree tree, List<BallotRecord> records) {}

  DiskLedgerArchive(DiskLedgerStore store, Ledger ledger) {
    this.store = store;
    this.ledger = ledger;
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
  public Optional<Epoch> findEpoch(long epochNumber) {
    return ledger.findEpoch(epochNumber);
  }

  @Override
  public List<EpochTransition> readTransitions(long fromEpoch, long toEpoch) {
    return LongStream.range(fromEpoch, toEpoch)
        .mapToObj(
            number ->
                store
                    .findTransition(number)
                    .orElseThrow(
                        () -> new IllegalArgumentException("epoch " + number + " is not closed")))
        .toList();
  }

  @Override
  public OptionalLong findDecisionIndex(Digest proposalId) {
    byte[] value = store.getIndex().getState(IndexKeys.forProposal(proposalId));
    return value == null || IndexKeys.readLastLong(value) >= getLedgerSize()
        ? OptionalLong.empty()
        : OptionalLong.of(IndexKeys.readLastLong(value));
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
    return KeyValue.find(store, type, key);
  }

  @Override
  public SequencedMap<String, KeyValue> listLatestValues(
      String type, String prefix, String fromKey, int maxCount) {
    return KeyValue.list(store, type, prefix, fromKey, maxCount);
  }

  @Override
  public Optional<KeyValue> findValueInForce(
      String type, String key, KeyValue latest, long maxEntryTimeMs, long maxEffectiveMs) {
    return new ValueHistory(store, type, key, getLedgerSize())
        .findInForce(latest, maxEntryTimeMs, maxEffectiveMs);
  }

  @Override
  public ChoiceVector readRecordedChoices(long ledgerIndex) {
    EntryReader reader = new EntryReader(store);
    Entry entry = getDecisionEntry(reader, ledgerIndex, getLedgerSize());
    Entry.Decision decision = (Entry.Decision) entry.content();
    ArchivedBlock opening = reader.getOpeningBlock(decision.openingHash());
    return BallotColumn.count(
            getSnapshot(entry.epoch()),
            reader.readRecords(opening, Long.MAX_VALUE),
            decision.position(),
            Long.MAX_VALUE)
        .choicesByNode();
  }

  @Override
  public Map<Long, EntryBallots> readBallots(List<Entry> entries) {
    Map<Long, EntryBallots> ballotsByIndex = new HashMap<>();
    EntryReader reader = new EntryReader(store);
    Map<Digest, List<Entry>> entriesByBatch =
        entries.stream()
            .filter(entry -> entry.content() instanceof Entry.Decision)
            .collect(
                Collectors.groupingBy(
                    entry -> ((Entry.Decision) entry.content()).openingHash(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    entriesByBatch.forEach(
        (openingHash, decisions) -> {
          var records = reader.readRecords(reader.getOpeningBlock(openingHash), Long.MAX_VALUE);
          for (Entry entry : decisions) {
            Entry.Decision decision = (Entry.Decision) entry.content();
            Snapshot snapshot = getSnapshot(entry.epoch());
            ballotsByIndex.put(
                entry.index(),
                EntryBallots.create(
                    BallotColumn.count(snapshot, records, decision).choicesByNode(),
                    BallotColumn.count(snapshot, records, decision.position(), Long.MAX_VALUE)
                        .choicesByNode()));
          }
        });
    return ballotsByIndex;
  }

  @Override
  public List<Digest> proveInclusion(long ledgerIndex, long ledgerSize) {
    checkLedgerSize(ledgerSize);
    return new EntryReader(store).proveInclusion(ledgerIndex, ledgerSize);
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
  public ReceiptBundle createBundle(List<Long> ledgerIndexes, Head head, long knownEpoch) {
    checkArgument(!ledgerIndexes.isEmpty(), "ledgerIndexes must not be empty");
    checkArgument(knownEpoch >= 0, "the known epoch must be >= 0, got %s", knownEpoch);
    EntryReader reader = new EntryReader(store);
    BlockHeader header = head.header();
    if (!findLatestHead().equals(Optional.of(head))) {
      checkLedgerSize(header.ledgerSize());
      checkArgument(
          reader.computeRoot(header.ledgerSize()).equals(header.ledgerRoot()),
          "the head's ledger_root is not that of this ledger");
    }
    Map<Digest, List<Entry>> entriesByBatch = new LinkedHashMap<>();
    long firstEpoch = Math.min(knownEpoch, header.epoch());
    for (long ledgerIndex : ledgerIndexes.stream().sorted().toList()) {
      Entry entry = getDecisionEntry(reader, ledgerIndex, header.ledgerSize());
      entriesByBatch
          .computeIfAbsent(((Entry.Decision) entry.content()).openingHash(), _ -> new ArrayList<>())
          .add(entry);
      firstEpoch = entry.epoch() < knownEpoch ? 0 : firstEpoch;
    }
    List<ReceiptBundle.Group> groups = new ArrayList<>();
    entriesByBatch.forEach(
        (openingHash, entries) ->
            groups.add(createGroup(reader, openingHash, entries, header.ledgerSize())));
    return new ReceiptBundle(readTransitions(firstEpoch, header.epoch()), head, groups);
  }

  private ReceiptBundle.Group createGroup(
      EntryReader reader, Digest openingHash, List<Entry> entries, long ledgerSize) {
    BatchKey key =
        new BatchKey(openingHash, reader.getBlockOfEntry(entries.getLast().index()).height());
    BatchProofs batch = recentBatches.getIfPresent(key);
    if (batch == null) {
      ArchivedBlock opening = reader.getOpeningBlock(openingHash);
      batch =
          new BatchProofs(
              opening, opening.buildBatchTree(), reader.readRecords(opening, key.decidingHeight()));
      // Each young collection copies the cached blocks, and an old batch is rarely read twice.
      if (store.getManifest().tip().height() - key.decidingHeight() < MAX_CACHED_AGE_BLOCKS) {
        recentBatches.put(key, batch);
      }
    }
    Snapshot snapshot = getSnapshot(batch.opening().header().epoch());
    BitSet countedRecords = new BitSet();
    List<ReceiptBundle.Item> items = new ArrayList<>();
    for (Entry entry : entries) {
      Entry.Decision decision = (Entry.Decision) entry.content();
      countedRecords.or(BallotColumn.count(snapshot, batch.records(), decision).countedRecords());
      items.add(
          new ReceiptBundle.Item(
              batch.opening().getProposal(decision.position()),
              batch.tree().proveInclusion(decision.position()),
              entry,
              reader.proveInclusion(entry.index(), ledgerSize)));
    }
    return new ReceiptBundle.Group(
        batch.opening().header(),
        BallotColumn.selectRecords(batch.records(), countedRecords),
        items);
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

  private Snapshot getSnapshot(long epochNumber) {
    return ledger.findEpoch(epochNumber).orElseThrow().snapshot();
  }
}
