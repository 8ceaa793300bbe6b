package coop.cirrane.ledger.page;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import java.util.List;
import java.util.OptionalLong;

/** Reads what the pages of a stored state need besides its rows, without loading that state. */
public record StoredPages(StateReader table, BlockHeader tipHeader) {
  /** The block that opened a page, and its index in the header log. */
  public record Opening(long lastNumber, BlockHeader header, long logIndex) {
    public HeaderLogLeaf toLogLeaf() {
      return new HeaderLogLeaf(lastNumber + 1 - header.batchSize(), header.computeHash());
    }
  }

  /** The tip's own page has no header row yet. */
  Opening readOpening(long lastNumber) {
    byte[] row = table.getState(EngineKeys.PAGE_HEADER.createKey(lastNumber));
    return row == null
        ? new Opening(lastNumber, tipHeader, tipHeader.extension().orElseThrow().headerCount())
        : ByteReader.decode(
            row, reader -> new Opening(lastNumber, BlockHeader.read(reader), reader.readLong()));
  }

  /** Returns the pages that end at or above {@code fromNumber}, in order. */
  public List<Opening> listOpenings(long fromNumber, int maxCount) {
    return EngineKeys.listKeys(
            table,
            EngineKeys.PAGE_STATUS.createKey(fromNumber),
            EngineKeys.PAGE_STATUS.createKey(Long.MAX_VALUE),
            maxCount)
        .stream()
        .map(key -> readOpening(EngineKeys.readNumber(key, 0)))
        .toList();
  }

  public boolean hasOpenProposals(Opening opening) {
    return table.getState(EngineKeys.OPEN_PAGE.createKey(opening.lastNumber)) != null;
  }

  /** See {@link PageTable#findFirstReplayedHeight}. */
  public OptionalLong findFirstReplayedHeight() {
    return HotPages.load(table).findFirstHeight();
  }
}
