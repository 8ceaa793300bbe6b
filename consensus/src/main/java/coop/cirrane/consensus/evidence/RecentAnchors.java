package coop.cirrane.consensus.evidence;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tells whether a record's anchor is on this chain, without reading a stored block. */
final class RecentAnchors {
  /** Covers 80 s of the peak. */
  private static final int MAX_BLOCK_COUNT = 1_024;

  enum Status {
    /** Another block is final at its height. */
    VOID,
    FUTURE,
    UNKNOWN,
    FINAL
  }

  private final NavigableMap<Long, Digest> hashesByHeight = new TreeMap<>();

  void addBlock(Block block) {
    hashesByHeight.put(block.header().height(), block.hash());
    if (hashesByHeight.size() > MAX_BLOCK_COUNT) {
      hashesByHeight.pollFirstEntry();
    }
  }

  Status classifyAnchor(RangeRecord record, EngineState state) {
    Anchor anchor = record.anchor();
    if (anchor.height() > state.height()) {
      return Status.FUTURE;
    }
    Digest hash = hashesByHeight.get(anchor.height());
    if (hash == null) {
      long number = record.choices().lastNumber();
      PageView page =
          state
              .findPage(number)
              .filter(found -> found.layout().firstNumber() <= number)
              .orElse(null);
      // A record with numbers above its anchor cannot count, but can still prove an offense.
      if (page == null || anchor.height() != page.batch().openingHeader().height()) {
        return Status.UNKNOWN;
      }
      hash = page.batch().openingHash();
    }
    return hash.equals(anchor.hash()) ? Status.FINAL : Status.VOID;
  }
}
