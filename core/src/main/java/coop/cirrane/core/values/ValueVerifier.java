package coop.cirrane.core.values;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.values.ValueAnswer.KeyState;
import coop.cirrane.core.values.ValueAnswer.Status;
import coop.cirrane.core.values.ValueAnswer.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Derives the answer to a query from a witness and a verified header, as
 * docs/reference/value-proofs.md specifies. A failed check throws {@link VerificationException}.
 */
public final class ValueVerifier {
  private ValueVerifier() {}

  public static ValueAnswer verifyAnswer(
      BlockHeader header, ValueQuery query, ValueWitness witness) {
    HeaderExtension extension =
        header
            .extension()
            .orElseThrow(() -> new VerificationException("the head has no value_root"));
    ValueHashes hasher = new ValueHashes();
    witness
        .path()
        .checkRoot(
            witness.leaves().stream().map(leaf -> leaf.computeHash(hasher)).toList(),
            extension.valueRoot());
    check(
        witness.history().isEmpty() || query instanceof ValueQuery.History,
        "only the proof of a history has entries");
    return switch (query) {
      case ValueQuery.Value(ValueKey key, OptionalLong requestedMs) -> {
        long timeMs = resolveTime(header, requestedMs);
        yield new ValueAnswer.Value(
            timeMs,
            findLeaf(extension, key, witness).map(leaf -> verifyState(leaf, timeMs, false, false)));
      }
      case ValueQuery.Keys keys -> {
        checkComplete(extension);
        yield verifyKeys(keys, resolveTime(header, keys.timeMs()), witness);
      }
      case ValueQuery.History history -> {
        Optional<KeyLeaf> leaf = findLeaf(extension, history.key(), witness);
        leaf.ifPresent(ValueVerifier::checkNoValues);
        yield HistoryVerifier.verifyPage(
            header, history, leaf.map(KeyLeaf::latest), witness.history());
      }
    };
  }

  /** The map drops the versions that are replaced by its own time. */
  private static long resolveTime(BlockHeader header, OptionalLong requestedMs) {
    long timeMs = requestedMs.orElse(header.timestampMs());
    check(
        timeMs >= header.timestampMs(),
        "time_ms %s is before the head's time %s",
        timeMs,
        header.timestampMs());
    return timeMs;
  }

  private static void checkComplete(HeaderExtension extension) {
    check(
        extension.isValueMapComplete(),
        "the map of values is still being filled, and proves no absence or list");
  }

  private static Optional<KeyLeaf> findLeaf(
      HeaderExtension extension, ValueKey key, ValueWitness witness) {
    List<KeyLeaf> leaves = witness.leaves();
    if (leaves.size() == 1 && leaves.getFirst().key().equals(key)) {
      return Optional.of(leaves.getFirst());
    }
    checkComplete(extension);
    int index = skipLowerNeighbor(witness, Optional.of(key));
    checkEnd(witness, index, Optional.of(key));
    check(
        index == leaves.size() || !leaves.get(index).key().equals(key),
        "the proof has leaves that the query does not need");
    return Optional.empty();
  }

  /**
   * Checks that no key from {@code lowerBound} on precedes the leaves, and counts those below it.
   */
  private static int skipLowerNeighbor(ValueWitness witness, Optional<ValueKey> lowerBound) {
    int order =
        lowerBound.isEmpty() || witness.leaves().isEmpty()
            ? 1
            : witness.leaves().getFirst().key().compareTo(lowerBound.get());
    check(order <= 0 || witness.path().before().isEmpty(), "the proof may omit a lower key");
    if (order >= 0) {
      return 0;
    }
    checkNoValues(witness.leaves().getFirst());
    return 1;
  }

  /** Checks that {@code index} is the end of the map, or the last leaf and not below the bound. */
  private static void checkEnd(ValueWitness witness, int index, Optional<ValueKey> lowerBound) {
    List<KeyLeaf> leaves = witness.leaves();
    if (index == leaves.size()) {
      check(witness.path().after().isEmpty(), "the proof may omit a higher key");
    } else {
      check(index == leaves.size() - 1, "the proof has leaves that the query does not need");
      check(
          lowerBound.isEmpty() || leaves.get(index).key().compareTo(lowerBound.get()) >= 0,
          "the proof ends below the query's keys");
      checkNoValues(leaves.get(index));
    }
  }

  private static ValueAnswer.Keys verifyKeys(
      ValueQuery.Keys query, long timeMs, ValueWitness witness) {
    List<KeyLeaf> leaves = witness.leaves();
    int firstIndex = skipLowerNeighbor(witness, query.getLowerBound());
    int index = firstIndex;
    for (long byteCount = 0;
        index < leaves.size()
            && query.matches(leaves.get(index).key())
            && index - firstIndex < query.limit()
            && byteCount < ValueQuery.PAGE_BYTES;
        index++) {
      byteCount += leaves.get(index).countValueBytes();
    }
    Optional<ValueKey> nextKey =
        index < leaves.size()
            ? Optional.of(leaves.get(index).key()).filter(query::matches)
            : Optional.empty();
    checkEnd(witness, index, query.getLowerBound());
    return new ValueAnswer.Keys(
        timeMs,
        leaves.subList(firstIndex, index).stream()
            .map(leaf -> verifyState(leaf, timeMs, true, query.hasSchedules()))
            .toList(),
        nextKey);
  }

  private static KeyState verifyState(
      KeyLeaf leaf, long timeMs, boolean needsLatestValue, boolean needsSchedule) {
    ValueVersion latest = leaf.latest();
    boolean hasLatestStarted = latest.getStartMs() <= timeMs;
    Optional<VersionedValue> latestValue =
        verifyValue(latest, leaf.value(), hasLatestStarted || needsLatestValue);
    check(
        leaf.earlier().isPresent() == (!hasLatestStarted && leaf.earlierCount() > 0),
        "a leaf must have earlier exactly if it has earlier versions and its latest starts later");
    Optional<VersionedValue> inForce =
        hasLatestStarted
            ? latestValue
            : leaf.earlier().flatMap(earlier -> verifyEarlier(leaf, earlier, timeMs));
    Status otherwise = leaf.hasUnknownVersions() ? Status.UNKNOWN : Status.NOT_YET_IN_FORCE;
    int firstIndex =
        inForce.isEmpty()
            ? 0
            : leaf.earlier().map(earlier -> earlier.index() + 1).orElse(leaf.earlierCount());
    int laterCount = leaf.earlierCount() - firstIndex;
    int expectedCount = needsSchedule ? Math.min(laterCount, KeyLeaf.MAX_SCHEDULED_COUNT) : 0;
    return new KeyState(
        leaf.key(),
        inForce.isPresent() ? Status.IN_FORCE : otherwise,
        inForce,
        latest,
        leaf.value(),
        hasLatestStarted
            ? OptionalLong.empty()
            : OptionalLong.of(getNextStartMs(leaf, inForce.isPresent())),
        verifySchedule(leaf, firstIndex, expectedCount),
        expectedCount == laterCount && (inForce.isPresent() || !leaf.hasUnknownVersions()));
  }

  private static long getNextStartMs(KeyLeaf leaf, boolean hasVersionInForce) {
    return leaf.earlier()
        .map(KeyLeaf.Earlier::period)
        .map(period -> hasVersionInForce ? period.endMs() : period.version().getStartMs())
        .orElse(leaf.latest().getStartMs());
  }

  private static List<VersionedValue> verifySchedule(
      KeyLeaf leaf, int firstIndex, int expectedCount) {
    check(
        leaf.scheduled().size() == expectedCount,
        "a leaf has %s scheduled versions, expected %s",
        leaf.scheduled().size(),
        expectedCount);
    List<VersionedValue> versions = new ArrayList<>();
    for (KeyLeaf.Earlier item : leaf.scheduled()) {
      check(
          item.index() == firstIndex + versions.size(),
          "the scheduled versions are not consecutive");
      checkPeriod(leaf, item);
      versions.add(verifyValue(item.period().version(), item.value(), true).orElseThrow());
    }
    return List.copyOf(versions);
  }

  private static void checkPeriod(KeyLeaf leaf, KeyLeaf.Earlier earlier) {
    ValuePeriod period = earlier.period();
    check(
        MerkleProofs.verifyInclusion(
            MerkleHashes.hashLeaf(period),
            earlier.index(),
            leaf.earlierCount(),
            earlier.path(),
            leaf.earlierRoot()),
        "version %s does not lead to the earlier_root",
        period.version().version());
  }

  private static Optional<VersionedValue> verifyEarlier(
      KeyLeaf leaf, KeyLeaf.Earlier earlier, long timeMs) {
    checkPeriod(leaf, earlier);
    ValuePeriod period = earlier.period();
    boolean hasStarted = period.version().getStartMs() <= timeMs;
    check(
        timeMs < period.endMs() && (hasStarted || earlier.index() == 0),
        "version %s is not the one for time_ms %s",
        period.version().version(),
        timeMs);
    return verifyValue(period.version(), earlier.value(), hasStarted);
  }

  private static Optional<VersionedValue> verifyValue(
      ValueVersion version, Optional<String> value, boolean isNeeded) {
    check(
        value.isPresent() == isNeeded,
        "the value of version %s is %s",
        version.version(),
        isNeeded ? "missing" : "not needed");
    check(
        value.isEmpty() || ValueHashes.hashValue(value.get()).equals(version.valueHash()),
        "the value of version %s does not have its value_hash",
        version.version());
    return value.map(text -> new VersionedValue(version, text));
  }

  private static void checkNoValues(KeyLeaf leaf) {
    check(
        leaf.value().isEmpty() && leaf.earlier().isEmpty() && leaf.scheduled().isEmpty(),
        "a leaf has values that the query does not need");
  }
}
