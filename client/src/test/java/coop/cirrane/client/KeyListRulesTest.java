package coop.cirrane.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeyList.Item;
import coop.cirrane.core.api.KeyList.Version;
import coop.cirrane.core.merkle.MerkleHashes;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of an idle ledger that differ only in their time. */
class KeyListRulesTest {
  private static final String TYPE = "dispatch_rule";

  private final RecentChanges changes =
      new RecentChanges(
          () -> completedFuture(new HeadResponse(10, MerkleHashes.EMPTY_ROOT, 0, null, List.of())),
          _ -> fail("the ledger has no new entry"));
  private final long nowMs = System.currentTimeMillis();
  private final Version due = new Version("1", 1, 1, null, nowMs);
  private final Version pending = new Version("2", 2, 2, null, nowMs + 86_400_000);

  private static KeyList createPage(Item... items) {
    return new KeyList(List.of(items), null);
  }

  private Optional<KeyList> mergePages(KeyList first, KeyList second) {
    return new KeyListRules(null, "", null, 10)
        .mergePages(
            changes.updateForAnswer(first, true).join(),
            changes.updateForAnswer(second, true).join(),
            changes);
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, 0, 86_400_000})
  void excusesOnlyAnEffectiveTimeDuringTheCall(long offsetMs) {
    Version version = new Version("1", 1, 1, null, nowMs + offsetMs);
    KeyList later = createPage(new Item(TYPE, "a", version, null));
    assertEquals(
        Optional.of(later).filter(_ -> offsetMs == 0),
        mergePages(later, createPage(new Item(TYPE, "a", null, version))));
  }

  @Test
  void refusesAnEntryThatCanBeInForceForOnlyOneOfItsKeys() {
    for (Version latest : List.of(due, pending)) {
      Item other = new Item(TYPE, "b", null, latest);
      assertEquals(
          Optional.empty(),
          mergePages(
              createPage(new Item(TYPE, "a", null, due), other),
              createPage(new Item(TYPE, "a", due, null), other)));
    }
  }

  /** The effective time comes between the answers, by node clocks that are one hour ahead. */
  @Test
  void knownIssueHonestPagesDisagreeIfTheClientClockIsBehind() {
    Version version = new Version("1", 1, 1, null, nowMs + 3_600_000);
    assertEquals(
        Optional.empty(),
        mergePages(
            createPage(new Item(TYPE, "a", null, version)),
            createPage(new Item(TYPE, "a", version, null))));
  }

  @Test
  void knownIssueHonestPagesDisagreeIfAVersionBelowTheHighestComesIntoForce() {
    assertEquals(
        Optional.empty(),
        mergePages(
            createPage(new Item(TYPE, "a", null, pending)),
            createPage(new Item(TYPE, "a", due, pending))));
  }
}
