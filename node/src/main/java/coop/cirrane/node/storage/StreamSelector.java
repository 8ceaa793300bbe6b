package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.RecordSelection;
import coop.cirrane.core.receipt.RecordSelector;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Selects the records for the bundles of one stream. Between bundles, the unsent results of its
 * passes lie in a cache that bounds them for all streams. Not thread-safe.
 */
final class StreamSelector {
  private static final int MAX_UNSENT_BYTE_COUNT = 64 << 20;

  private final DiskLedgerStore store;
  private final ChainSource source;
  private final RecordSelector selector;
  private final Cache<Object, SelectionPass> unsentPasses;

  /** A pass with following decisions has its own key, so that other bundles do not replace it. */
  private final Object backlogKey = new Object();

  private final Object bundleKey = new Object();

  StreamSelector(
      DiskLedgerStore store, ChainSource source, Cache<Object, SelectionPass> unsentPasses) {
    this.store = store;
    this.source = source;
    this.unsentPasses = unsentPasses;
    selector = new RecordSelector(source);
  }

  static Cache<Object, SelectionPass> createCache() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(MAX_UNSENT_BYTE_COUNT)
        .expireAfterAccess(Duration.ofSeconds(10))
        .<Object, SelectionPass>weigher((_, pass) -> pass.getByteCount())
        .build();
  }

  /** Gives {@code encode} an iterator that removes each index whose selection it returns. */
  byte[] useSelections(
      NavigableSet<Long> ledgerIndexes,
      List<Entry> followingDecisions,
      Head head,
      Function<Iterator<RecordSelection>, byte[]> encode) {
    Map<Object, SelectionPass> passes =
        new HashMap<>(unsentPasses.getAllPresent(List.of(backlogKey, bundleKey)));
    unsentPasses.invalidateAll(passes.keySet());
    List<RecordSelection> taken = new ArrayList<>();
    byte[] bundle =
        encode.apply(
            Stream.generate(ledgerIndexes::pollFirst)
                .takeWhile(Objects::nonNull)
                .map(index -> takeSelection(index, passes, ledgerIndexes, followingDecisions, head))
                .peek(taken::add)
                .iterator());
    // The bundle needs a batch's tree after the selection.
    taken.forEach(selection -> store.getPreparedReceipts().markServed(selection.decision()));
    passes.values().removeIf(SelectionPass::isEmpty);
    unsentPasses.putAll(passes);
    return bundle;
  }

  private RecordSelection takeSelection(
      long ledgerIndex,
      Map<Object, SelectionPass> passes,
      NavigableSet<Long> remainingIndexes,
      List<Entry> followingDecisions,
      Head head) {
    PreparedReceipts.Prepared prepared = store.getPreparedReceipts().findDecided(ledgerIndex);
    if (prepared != null && ledgerIndex < head.header().ledgerSize()) {
      RecordSelector.PartialSelection complete =
          selector.startSelection(
              prepared.proposal(), requireNonNull(prepared.decision()), prepared.opening());
      complete.addBallots(prepared.ballots());
      return complete.finishSelection();
    }
    RecordSelection selection = null;
    for (SelectionPass pass : passes.values()) {
      RecordSelection taken = pass.takeSelection(ledgerIndex);
      selection = taken != null ? taken : selection;
    }
    if (selection != null) {
      return selection;
    }
    EntryReader reader = new EntryReader(store);
    List<Entry> decisions =
        Stream.concat(Stream.of(ledgerIndex), remainingIndexes.stream().filter(this::needsBlocks))
            .map(index -> DiskProofArchive.getEntry(reader, index, head))
            .toList();
    Object key = followingDecisions.isEmpty() ? bundleKey : backlogKey;
    passes.remove(key);
    SelectionPass pass = runPass(decisions, followingDecisions, head);
    passes.put(key, pass);
    return requireNonNull(pass.takeSelection(ledgerIndex));
  }

  private boolean needsBlocks(long ledgerIndex) {
    return store.getPreparedReceipts().findDecided(ledgerIndex) == null;
  }

  private SelectionPass runPass(List<Entry> decisions, List<Entry> followingDecisions, Head head) {
    long lastHeight = head.header().height();
    if (!followingDecisions.isEmpty()) {
      // A client that subscribes again can have one decision in the queue twice.
      Set<Long> indexes = new HashSet<>(Lists.transform(decisions, Entry::index));
      List<Entry> allDecisions = new ArrayList<>(decisions);
      for (Entry entry : followingDecisions) {
        if (entry.index() < head.header().ledgerSize()
            && needsBlocks(entry.index())
            && entry.content() instanceof Entry.Decision decision
            && decision.count().isPresent()
            && indexes.add(entry.index())) {
          allDecisions.add(entry);
        }
      }
      try {
        return new SelectionPass(store, source, selector, lastHeight, allDecisions);
      } catch (HistoryUnavailableException _) {
        // A block that only followingDecisions need must not fail this bundle.
      }
    }
    return new SelectionPass(store, source, selector, lastHeight, decisions);
  }
}
