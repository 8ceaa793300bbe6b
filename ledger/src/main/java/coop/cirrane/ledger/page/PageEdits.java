package coop.cirrane.ledger.page;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.ledger.quota.OpenUsage;
import coop.cirrane.ledger.state.BatchContents;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The pages that one block opens, changes and removes, and the rows that follow from that. */
public final class PageEdits {
  /** A decided page stays this long after its last deadline, as the anchor of records in flight. */
  public static final long RETENTION_MS = 10_000;

  private static final int MAX_REMOVALS_PER_BLOCK = 256;

  /** With one word per slot, these cover the last 20 s of twice the peak. */
  private static final int MAX_RECENT_SLOT_COUNT = 4_096;

  private final PageTable parent;
  private final long height;
  private long timestampMs;
  private final OpenUsage.Editor usage;

  /** Sorted by number. The array of last numbers makes a search cheaper than one in a tree. */
  private final List<PageEditor> editors = new ArrayList<>();

  private long[] lastNumbers = new long[16];

  /** Direct-mapped by word index. Its length is a power of 8 that grows with the misses. */
  private @Nullable PageWord[] recentWords = new PageWord[1];

  private int missCount;
  private boolean hasColdPage;
  private final NavigableMap<Long, Page> nextPages = new TreeMap<>();
  private final Set<Long> removedPages = new HashSet<>();
  private @Nullable NewPage newPage;
  private @Nullable HotPages nextHotPages;

  private record NewPage(
      PageLayout layout, PageStatus status, BatchTerms terms, List<SignedProposal> proposals) {}

  public PageEdits(PageTable parent, long height, long timestampMs) {
    this.parent = parent;
    this.height = height;
    this.timestampMs = timestampMs;
    usage = new OpenUsage.Editor(parent.usage());
  }

  /** Returns a page's word that holds all of {@code marks} if that needs no search, or null. */
  public @Nullable PageWord findRecentWord(long wordIndex, long marks) {
    PageWord word = recentWords[getRecentSlot(wordIndex)];
    return word != null && word.wordIndex == wordIndex && (marks & ~word.marks) == 0 ? word : null;
  }

  /** Returns the word of {@code page} with {@code number}, or its first for an earlier number. */
  public PageWord getWord(PageEditor page, long number) {
    long pageNumber = Math.max(number, page.layout().firstNumber());
    PageWord word = page.getWord(ChoiceWords.getWordIndex(pageNumber));
    if (recentWords.length < MAX_RECENT_SLOT_COUNT && ++missCount > recentWords.length) {
      recentWords = new PageWord[8 * recentWords.length];
    }
    recentWords[getRecentSlot(word.wordIndex)] = word;
    return word;
  }

  private int getRecentSlot(long wordIndex) {
    return (int) wordIndex & (recentWords.length - 1);
  }

  /** Returns the parent's page that holds {@code number}, or else the next one, or null. */
  public @Nullable PageEditor findPage(long number) {
    int index = findIndex(number);
    if (index < editors.size() && editors.get(index).layout().firstNumber() <= number) {
      return editors.get(index);
    }
    Page page = parent.findVersion(number);
    if (page == null) {
      return null;
    }
    long lastNumber = page.layout.lastNumber();
    if (index == editors.size() || lastNumbers[index] != lastNumber) {
      lastNumbers = Longs.ensureCapacity(lastNumbers, editors.size() + 1, editors.size());
      System.arraycopy(lastNumbers, index, lastNumbers, index + 1, editors.size() - index);
      lastNumbers[index] = lastNumber;
      editors.add(index, new PageEditor(parent, page, timestampMs));
      hasColdPage |= !editors.get(index).isHot();
    }
    return editors.get(index);
  }

  /**
   * Prepares edits that were only read for another reader. Returns false if they would keep a cold
   * page in memory.
   */
  boolean tryReuse(long nextTimestampMs) {
    if (!hasColdPage && timestampMs != nextTimestampMs) {
      timestampMs = nextTimestampMs;
      editors.forEach(editor -> editor.setTime(nextTimestampMs));
    }
    return !hasColdPage;
  }

  /** Returns null unless a page of the parent holds {@code number}. */
  public @Nullable PageEditor findContainingPage(long number) {
    PageEditor page = findPage(number);
    return page != null && page.layout().firstNumber() <= number ? page : null;
  }

  private int findIndex(long number) {
    int index = Arrays.binarySearch(lastNumbers, 0, editors.size(), number);
    return index < 0 ? -index - 1 : index;
  }

  /** Returns the pages that {@link PageEditor#needsTurn need a turn}, by number. */
  public List<PageEditor> listPagesForTurn() {
    return editors.stream().filter(PageEditor::needsTurn).toList();
  }

  /** Returns the pages on which this block records a ballot, by number. */
  public List<PageLayout> listVotedPages() {
    return editors.stream().filter(PageEditor::hasNewBallots).map(PageEditor::layout).toList();
  }

  public List<PartialVote> listPartialVotes() {
    List<PartialVote> votes = new ArrayList<>();
    for (PageEditor editor : editors) {
      if (editor.hasNewBallots()
          && height - editor.batch().openingHeader().height() >= PartialVote.MIN_AGE_BLOCK_COUNT) {
        BitSet positions = editor.listVotedPositions();
        if (positions.cardinality() < editor.layout().size()) {
          votes.add(new PartialVote(editor.layout().firstNumber(), positions));
        }
      }
    }
    return votes;
  }

  /** Returns how many of this block's ballots are on proposals that its parent has decided. */
  public long countLateBallots() {
    return editors.stream().mapToLong(PageEditor::countLateBallots).sum();
  }

  /** Opens the page of this block, and returns its terms. */
  public BatchTerms openPage(Overlay overlay, long firstNumber, List<SignedProposal> proposals) {
    BatchTerms terms = BatchTerms.create(proposals);
    BitSet open = new BitSet();
    open.set(0, terms.size());
    PageLayout layout = createLayout(firstNumber, terms, open);
    newPage = new NewPage(layout, insertRows(overlay, layout, terms, open), terms, proposals);
    return terms;
  }

  /** Adds a batch of an earlier rules version. Only its {@code open} positions take ballots. */
  public void carryPage(
      Overlay overlay, long firstNumber, long logIndex, BatchContents contents, BitSet open) {
    PageLayout layout = createLayout(firstNumber, contents.getTerms(), open);
    PageStatus status = insertRows(overlay, layout, contents.getTerms(), open);
    insertHeaderRow(overlay, layout.lastNumber(), contents.openingHeader(), logIndex);
    nextPages.put(layout.lastNumber(), new Page(layout, contents, logIndex, status, null));
  }

  public static void insertHeaderRow(
      Overlay overlay, long lastNumber, BlockHeader header, long logIndex) {
    overlay.insertRow(
        EngineKeys.PAGE_HEADER.createKey(lastNumber),
        new ByteWriter().write(header).writeLong(logIndex).toBytes());
  }

  private static PageLayout createLayout(long firstNumber, BatchTerms terms, BitSet open) {
    long[] deadlinesMs = new long[terms.size()];
    Arrays.setAll(
        deadlinesMs,
        position ->
            open.get(position) ? terms.getDeadlineMs(position) : PageLayout.CLOSED_DEADLINE_MS);
    return new PageLayout(firstNumber, deadlinesMs);
  }

  private PageStatus insertRows(Overlay overlay, PageLayout layout, BatchTerms terms, BitSet open) {
    BitSet governanceLists = new BitSet();
    for (int index = 0; index < terms.getTypeLists().size(); index++) {
      governanceLists.set(
          index, ProposalType.hasGovernance(terms.getTypeLists().get(index), RulesVersion.FOURTH));
    }
    BitSet governance = new BitSet();
    if (!governanceLists.isEmpty()) {
      open.stream()
          .filter(position -> governanceLists.get(terms.getTypeListIndex(position)))
          .forEach(governance::set);
    }
    PageStatus status = new PageStatus(parent.epoch.number(), open, governance, new BitSet(), 0);
    long lastNumber = layout.lastNumber();
    overlay.insertRow(EngineKeys.PAGE_STATUS.createKey(lastNumber), status.encode());
    overlay.insertRow(EngineKeys.PAGE_DEADLINES.createKey(lastNumber), layout.encode());
    overlay.insertRow(EngineKeys.OPEN_PAGE.createKey(lastNumber), EngineKeys.createMarker());
    overlay.insertRow(createExpiryKey(layout, open), EngineKeys.createMarker());
    usage.updatePage(layout.firstNumber(), terms, new BitSet(), open);
    return status;
  }

  private static byte[] createExpiryKey(PageLayout layout, BitSet open) {
    return EngineKeys.EXPIRY.createKey(layout.computeFirstDeadlineMs(open), layout.lastNumber());
  }

  /** Writes the rows of all changes. Call it once, after the block's last decision. */
  public void writeRows(Overlay overlay) {
    SequencedMap<Long, HotPages.Item> hotItems =
        new LinkedHashMap<>(parent.hotPages.itemsByLastNumber());
    for (PageEditor editor : editors) {
      if (editor.isUsed) {
        writeStatusRows(overlay, editor);
        Page page = editor.createNextVersion();
        nextPages.put(page.layout.lastNumber(), page);
        if (editor.hasRetiredBallots) {
          hotItems.remove(page.layout.lastNumber());
          writeTallyRow(overlay, page);
        } else if (editor.hasNewBallots()) {
          hotItems.putIfAbsent(page.layout.lastNumber(), createHotItem(page.layout));
        }
      }
    }
    long removalFloorMs = removeExpiredPages(overlay);
    removedPages.forEach(hotItems::remove);
    if (newPage != null) {
      hotItems.put(newPage.layout.lastNumber(), createHotItem(newPage.layout));
    }
    writeOldestTallies(overlay, hotItems);
    nextHotPages = new HotPages(hotItems, removalFloorMs);
    overlay.updateRow(EngineKeys.HOT_PAGES.createKey(), nextHotPages.encode());
  }

  /**
   * From now on, the proposals below {@code endNumber} do not count for these members. Requires
   * {@link #writeRows}.
   */
  public void resetMemberUsage(Overlay overlay, Set<String> memberIds, long endNumber) {
    for (String memberId : memberIds) {
      overlay.insertRow(StateKeys.forMemberFirstNumber(memberId), Longs.toByteArray(endNumber));
    }
    usage.resetMembers(memberIds, endNumber);
  }

  private HotPages.Item createHotItem(PageLayout layout) {
    return new HotPages.Item(
        height, timestampMs, layout.getLoad(parent.epoch.snapshot().nodeCount()));
  }

  private void writeStatusRows(Overlay overlay, PageEditor editor) {
    PageLayout layout = editor.layout();
    if (!editor.status.equals(editor.base.status)) {
      overlay.updateRow(
          EngineKeys.PAGE_STATUS.createKey(layout.lastNumber()), editor.status.encode());
    }
    BitSet previous = editor.base.status.open();
    BitSet open = editor.status.open();
    if (open.equals(previous)) {
      return;
    }
    usage.updatePage(layout.firstNumber(), editor.batch().getTerms(), previous, open);
    byte[] previousKey = createExpiryKey(layout, previous);
    if (open.isEmpty()) {
      overlay.deleteRow(previousKey);
      overlay.deleteRow(EngineKeys.OPEN_PAGE.createKey(layout.lastNumber()));
      overlay.insertRow(
          EngineKeys.REMOVAL.createKey(
              Math.max(timestampMs, layout.computeLastDeadlineMs() + RETENTION_MS),
              layout.lastNumber()),
          Longs.toByteArray(editor.batch().openingHeader().height()));
      return;
    }
    byte[] key = createExpiryKey(layout, open);
    if (!Arrays.equals(key, previousKey)) {
      overlay.deleteRow(previousKey);
      overlay.insertRow(key, EngineKeys.createMarker());
    }
  }

  /** Returns the next {@link HotPages#removalFloorMs}. */
  private long removeExpiredPages(Overlay overlay) {
    List<byte[]> keys =
        overlay.listKeys(
            EngineKeys.REMOVAL.createKey(parent.hotPages.removalFloorMs()),
            EngineKeys.REMOVAL.createKey(timestampMs),
            MAX_REMOVALS_PER_BLOCK);
    for (byte[] key : keys) {
      long lastNumber = EngineKeys.readNumber(key, 1);
      long openingHeight = Longs.fromByteArray(requireNonNull(overlay.getState(key)));
      overlay.deleteRow(key);
      overlay.deleteRow(EngineKeys.PAGE_STATUS.createKey(lastNumber));
      overlay.deleteRow(EngineKeys.PAGE_DEADLINES.createKey(lastNumber));
      overlay.deleteRow(EngineKeys.PAGE_HEADER.createKey(lastNumber));
      overlay.deleteRow(EngineKeys.PAGE_TALLY.createKey(lastNumber));
      overlay.deleteRow(StateKeys.forCarriedProposals(openingHeight));
      nextPages.remove(lastNumber);
      removedPages.add(lastNumber);
    }
    return keys.size() < MAX_REMOVALS_PER_BLOCK
        ? timestampMs
        : EngineKeys.readNumber(keys.getLast(), 0);
  }

  /** The block's own page is the newest and within the limits, so it stays hot. */
  private void writeOldestTallies(Overlay overlay, SequencedMap<Long, HotPages.Item> hotItems) {
    long load = hotItems.values().stream().mapToLong(HotPages.Item::load).sum();
    while (!hotItems.isEmpty()
        && (hotItems.size() > HotPages.MAX_COUNT
            || load > HotPages.MAX_LOAD
            || hotItems.firstEntry().getValue().isDue(height, timestampMs))) {
      Map.Entry<Long, HotPages.Item> oldest = hotItems.pollFirstEntry();
      load -= oldest.getValue().load();
      writeTallyRow(overlay, nextPages.computeIfAbsent(oldest.getKey(), this::continueVersion));
    }
  }

  private Page continueVersion(long lastNumber) {
    Page page = requireNonNull(parent.findVersion(lastNumber));
    return page.createNext(page.status, page.tally, false);
  }

  private void writeTallyRow(Overlay overlay, Page page) {
    byte[] row = page.getTally(parent.context.table, parent.epoch.snapshot()).encode();
    if (row != null) {
      overlay.insertRow(EngineKeys.PAGE_TALLY.createKey(page.layout.lastNumber()), row);
    }
  }

  /** Returns the pages after {@code block}. Requires {@link #writeRows}. */
  public PageTable build(Overlay overlay, Block block, Epoch nextEpoch) {
    if (newPage != null) {
      nextPages.put(
          newPage.layout.lastNumber(),
          new Page(
              newPage.layout,
              BatchContents.createOpened(parent.context, block, newPage.terms, newPage.proposals),
              block.header().extension().orElseThrow().headerCount(),
              newPage.status,
              null));
    }
    return parent.createChild(
        overlay,
        nextEpoch,
        requireNonNull(nextHotPages),
        usage.build(),
        new PageTable.Layer(parent, nextPages, removedPages));
  }
}
