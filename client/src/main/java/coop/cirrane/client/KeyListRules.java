package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Checks and compares pages of keys. */
record KeyListRules(@Nullable String type, String prefix, @Nullable String cursor, int pageSize)
    implements ListRules<KeyList> {
  private static final Comparator<String> CURSOR_ORDER =
      Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned);

  /** A null cursor is the end of the list. */
  private static boolean isBefore(@Nullable String first, @Nullable String second) {
    return first != null && (second == null || CURSOR_ORDER.compare(first, second) < 0);
  }

  private boolean isInRange(KeySchedule.Key key, @Nullable String endCursor) {
    String keyCursor = key.type() + KeyList.CURSOR_SEPARATOR + key.key();
    return (type == null || type.equals(key.type()))
        && key.key().startsWith(prefix)
        && (cursor == null || !isBefore(keyCursor, cursor))
        && isBefore(keyCursor, endCursor);
  }

  private static KeySchedule.Key toKey(KeyList.Item item) {
    return new KeySchedule.Key(item.type(), item.key());
  }

  @Override
  public void checkPage(KeyList page) {
    check(page.keys().size() <= pageSize, "the page exceeds limit %s", pageSize);
    String firstCursor = Objects.requireNonNullElse(cursor, "");
    String nextCursor = page.nextCursor();
    check(isBefore(firstCursor, nextCursor), "next_cursor does not advance");
    if (nextCursor != null) {
      // Only in this form does a node's order of cursors equal that of their bytes.
      String[] parts = nextCursor.split(KeyList.CURSOR_SEPARATOR, 2);
      Limits.checkIdentifier("the type in next_cursor", parts[0]);
      check(
          parts.length == 2 && Utf8.encodedLength(parts[1]) <= Limits.MAX_KEY_BYTES,
          "next_cursor holds no key");
    }
    for (KeyList.Item item : page.keys().reversed()) {
      check(
          isInRange(toKey(item), nextCursor),
          "the page is out of order, or does not match the query");
      nextCursor = item.toCursor();
    }
  }

  @Override
  public boolean isShortened(KeyList first, KeyList second) {
    return first.keys().size() < pageSize && isBefore(first.nextCursor(), second.nextCursor());
  }

  @Override
  public Optional<KeyList> mergePages(KeyList first, KeyList second, RecentChanges changes) {
    String endCursor =
        (isBefore(first.nextCursor(), second.nextCursor()) ? first : second).nextCursor();
    Map<KeySchedule.Key, KeyList.Item> firstItems = indexItems(first, endCursor);
    Map<KeySchedule.Key, KeyList.Item> secondItems = indexItems(second, endCursor);
    boolean isCovered = changes.coversAnswer(first) && changes.coversAnswer(second);
    // Rows of both pages together could show a state that the ledger never had.
    if (firstItems.equals(secondItems)
        || (isCovered && isPageConfirmed(secondItems, firstItems, endCursor, changes))) {
      return Optional.of(new KeyList(List.copyOf(secondItems.values()), endCursor));
    }
    return isCovered && isPageConfirmed(firstItems, secondItems, endCursor, changes)
        ? Optional.of(new KeyList(List.copyOf(firstItems.values()), endCursor))
        : Optional.empty();
  }

  private static Map<KeySchedule.Key, KeyList.Item> indexItems(
      KeyList page, @Nullable String endCursor) {
    Map<KeySchedule.Key, KeyList.Item> itemsByKey = new LinkedHashMap<>();
    page.keys().stream()
        .filter(item -> isBefore(item.toCursor(), endCursor))
        .forEach(item -> itemsByKey.put(toKey(item), item));
    return itemsByKey;
  }

  private boolean isPageConfirmed(
      Map<KeySchedule.Key, KeyList.Item> items,
      Map<KeySchedule.Key, KeyList.Item> otherItems,
      @Nullable String endCursor,
      RecentChanges changes) {
    return items.keySet().containsAll(otherItems.keySet())
        && items.values().stream()
            .allMatch(item -> isConfirmed(item, otherItems.get(toKey(item)), changes))
        && hasOneLedgerSize(items, endCursor, changes)
        && hasOneTime(items, otherItems, changes);
  }

  /** Returns whether {@code items} reflect each decision up to their highest ledger index. */
  private boolean hasOneLedgerSize(
      Map<KeySchedule.Key, KeyList.Item> items, @Nullable String endCursor, RecentChanges changes) {
    long maxIndex =
        items.values().stream().mapToLong(KeyListRules::getHighestIndex).max().orElse(-1);
    return changes.hasReachedIndex(maxIndex)
        && changes.getChangedKeys().stream()
            .filter(key -> isInRange(key, endCursor))
            .allMatch(
                key -> {
                  Long expectedIndex = changes.getEffectiveTimes(key).floorKey(maxIndex);
                  KeyList.Item item = items.get(key);
                  return expectedIndex == null
                      || (item != null && getHighestIndex(item) == expectedIndex);
                });
  }

  /**
   * Returns whether no entry can be in force for one key of {@code items} and pending for another.
   */
  private static boolean hasOneTime(
      Map<KeySchedule.Key, KeyList.Item> items,
      Map<KeySchedule.Key, KeyList.Item> otherItems,
      RecentChanges changes) {
    NavigableSet<Long> inForceIndexes = new TreeSet<>();
    // The entries that are in force only in this page, and whose other keys are unknown.
    NavigableSet<Long> unreadIndexes = new TreeSet<>();
    items.forEach(
        (key, item) -> {
          long index = getLedgerIndex(item.inForce());
          KeyList.Item other = otherItems.get(key);
          inForceIndexes.add(index);
          if (other != null
              && index != getLedgerIndex(other.inForce())
              && !changes.getEffectiveTimes(key).containsKey(index)) {
            unreadIndexes.add(index);
          }
        });
    for (KeyList.Item item : items.values()) {
      KeyList.Version latest = item.latest();
      if (latest == null || isGovernance(item)) {
        continue;
      }
      KeyList.Version inForce = item.inForce();
      long index = getLedgerIndex(inForce);
      Long unreadIndex = unreadIndexes.higher(index);
      boolean hasUnlistedVersion = latest.version() > (inForce == null ? 0 : inForce.version()) + 1;
      if (inForceIndexes.contains(latest.ledgerIndex())
          || !Collections.disjoint(
              inForceIndexes, changes.getEffectiveTimes(toKey(item)).tailMap(index, false).keySet())
          || (hasUnlistedVersion && unreadIndex != null && unreadIndex < latest.ledgerIndex())) {
        return false;
      }
    }
    return true;
  }

  private static long getLedgerIndex(KeyList.@Nullable Version version) {
    return version == null ? -1 : version.ledgerIndex();
  }

  private static long getHighestIndex(KeyList.Item item) {
    return Math.max(getLedgerIndex(item.inForce()), getLedgerIndex(item.latest()));
  }

  /** The {@code latest} of such a key is overridden, not scheduled. */
  private static boolean isGovernance(KeyList.Item item) {
    return ProposalType.isGovernance(item.type(), RulesVersion.LATEST);
  }

  /** Each version of {@code item} needs a recent entry, or the other node's report. */
  private static boolean isConfirmed(
      KeyList.Item item, KeyList.@Nullable Item other, RecentChanges changes) {
    if (item.equals(other)) {
      return true;
    }
    KeyList.Version inForce = item.inForce();
    KeyList.Version latest = item.latest();
    boolean isInForceProved = inForce != null && hasComeIntoForce(item, inForce, other, changes);
    if (latest == null) {
      return isInForceProved;
    }
    return changes.hasVersion(item.type(), item.key(), latest)
        && (inForce == null || inForce.version() < latest.version())
        && (isInForceProved || Objects.equals(inForce, other == null ? null : other.inForce()));
  }

  private static boolean hasComeIntoForce(
      KeyList.Item item,
      KeyList.Version version,
      KeyList.@Nullable Item other,
      RecentChanges changes) {
    Long effectiveMs = version.effectiveMs();
    boolean isRecent = changes.hasVersion(item.type(), item.key(), version);
    if (effectiveMs == null) {
      return isRecent;
    }
    return !changes.isCancelled(toKey(item), version.ledgerIndex(), effectiveMs)
        && (isRecent
            ? effectiveMs <= System.currentTimeMillis()
            : other != null && version.equals(other.latest()) && changes.isDuringCall(effectiveMs));
  }
}
