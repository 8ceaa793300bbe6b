package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.Sets;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.KeyList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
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
          (type == null || type.equals(item.type()))
              && item.key().startsWith(prefix)
              && !isBefore(item.toCursor(), firstCursor)
              && isBefore(item.toCursor(), nextCursor),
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
    Map<String, KeyList.Item> firstItems = indexItems(first, endCursor);
    Map<String, KeyList.Item> secondItems = indexItems(second, endCursor);
    List<KeyList.Item> items = new ArrayList<>();
    for (String itemCursor : Sets.union(firstItems.keySet(), secondItems.keySet())) {
      KeyList.Item firstItem = firstItems.get(itemCursor);
      KeyList.Item secondItem = secondItems.get(itemCursor);
      if (secondItem != null && isConfirmed(secondItem, firstItem, changes)) {
        items.add(secondItem);
      } else if (firstItem != null && isConfirmed(firstItem, secondItem, changes)) {
        items.add(firstItem);
      } else {
        return Optional.empty();
      }
    }
    items.sort(Comparator.comparing(KeyList.Item::toCursor, CURSOR_ORDER));
    return Optional.of(
        items.size() <= pageSize
            ? new KeyList(items, endCursor)
            : new KeyList(items.subList(0, pageSize), items.get(pageSize).toCursor()));
  }

  private static Map<String, KeyList.Item> indexItems(KeyList page, @Nullable String endCursor) {
    Map<String, KeyList.Item> itemsByCursor = new TreeMap<>();
    page.keys().stream()
        .filter(item -> isBefore(item.toCursor(), endCursor))
        .forEach(item -> itemsByCursor.put(item.toCursor(), item));
    return itemsByCursor;
  }

  /** A version that was committed during the call was the highest at some time of the call. */
  private static boolean isConfirmed(
      KeyList.Item item, KeyList.@Nullable Item other, RecentChanges changes) {
    if (item.equals(other)) {
      return true;
    }
    KeyList.Version inForce = item.inForce();
    KeyList.Version latest = item.latest();
    boolean isInForceProved =
        inForce != null
            && changes.hasVersion(item.type(), item.key(), inForce)
            && Objects.requireNonNullElse(inForce.effectiveMs(), 0L) <= System.currentTimeMillis();
    if (latest == null) {
      return isInForceProved;
    }
    return changes.hasVersion(item.type(), item.key(), latest)
        && (inForce == null || inForce.version() < latest.version())
        && (isInForceProved || Objects.equals(inForce, other == null ? null : other.inForce()));
  }
}
