package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.api.KeyList.CURSOR_SEPARATOR;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds one page of keys, within a bound on its size and on the work. Not thread-safe. */
final class KeySearch {
  /** A row costs 1 and another 1 per KiB, and a search of a key's history {@link #HISTORY_COST}. */
  private static final int MAX_COST = 50_000;

  private static final int HISTORY_COST = 250;

  private final LedgerArchive archive;
  private final GovernedSettings settings;
  private final String prefix;
  private final String foldedPart;
  private final int pageSize;
  private final List<KeyList.Item> items = new ArrayList<>();
  private @Nullable String nextCursor;
  private long valueLength;
  private int cost;

  /**
   * A key must start with {@code prefix}, and hold {@code part} in any letter case, with any
   * accents.
   */
  KeySearch(
      LedgerArchive archive, GovernedSettings settings, String prefix, String part, int pageSize) {
    this.archive = archive;
    this.settings = settings;
    this.prefix = prefix;
    foldedPart = SearchText.foldText(part);
    this.pageSize = pageSize;
  }

  /** {@code types} are sorted by name. */
  KeyList findPage(List<ProposalType> types, Optional<String> cursor, PresentTime present) {
    List<String> start =
        Splitter.on(CURSOR_SEPARATOR).limit(2).splitToList(cursor.orElse(CURSOR_SEPARATOR));
    checkArgument(start.size() == 2, "from must be a next_cursor of this route");
    long ledgerSize = archive.getLedgerSize();
    for (String type : Lists.transform(types, ProposalType::name)) {
      if (nextCursor == null && type.compareTo(start.getFirst()) >= 0) {
        archive.scanLatestValues(
            type,
            prefix,
            type.equals(start.getFirst()) ? start.getLast() : "",
            (key, stored) ->
                archive
                    .findValueAtSize(type, key, stored, ledgerSize)
                    .map(latest -> visitKey(type, key, latest, present))
                    .orElse(true));
      }
    }
    return new KeyList(items, nextCursor);
  }

  private boolean visitKey(String type, String key, KeyValue latest, PresentTime present) {
    if (items.size() == pageSize
        || valueLength >= ApiLimits.MAX_PAGE_VALUE_BYTES
        || cost >= MAX_COST) {
      nextCursor = type + CURSOR_SEPARATOR + key;
      return false;
    }
    cost += 1 + latest.value().length() / 1_024;
    if (foldedPart.isEmpty() || SearchText.foldText(key).contains(foldedPart)) {
      Optional<KeyValue> inForce =
          archive
              .findValueInForce(
                  type, key, latest, Long.MAX_VALUE, present.getTimeMs(archive, type, key, latest))
              .filter(
                  value -> !settings.isOverridden(type, key, value.value(), value.ledgerIndex()));
      boolean isLatestInForce = inForce.equals(Optional.of(latest));
      items.add(
          new KeyList.Item(
              type,
              key,
              inForce.map(KeySearch::toVersion).orElse(null),
              isLatestInForce ? null : toVersion(latest)));
      valueLength +=
          inForce.map(value -> value.value().length()).orElse(0)
              + (isLatestInForce ? 0 : latest.value().length());
      cost += isLatestInForce ? 0 : HISTORY_COST;
    }
    return true;
  }

  private static KeyList.Version toVersion(KeyValue value) {
    return new KeyList.Version(
        value.value(),
        value.version(),
        value.ledgerIndex(),
        value.changedMs() == 0 ? null : value.changedMs(),
        value.effectiveMs().isPresent() ? value.effectiveMs().getAsLong() : null);
  }
}
