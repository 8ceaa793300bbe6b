package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.policy.rules.PolicyFile;
import coop.cirrane.node.policy.rules.RuleSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The policies that this node has loaded, each in a file that is named by the wall time of its
 * load. They tell whether a proposal that the node has not judged yet opened under a policy that
 * left it to people. An invalid policy has an empty file. The policy thread changes it.
 */
final class PolicyHistory {
  static final String DIRECTORY_NAME = "policies";

  private static final Logger LOG = LoggerFactory.getLogger(PolicyHistory.class);

  /** Exceeds the longest lifetime of a proposal. */
  private static final long RETENTION_MS = Duration.ofDays(31).toMillis();

  private static final int MAX_COMPILED_COUNT = 8;

  /** By this much, a block's time can be ahead of a correct clock. */
  private static final long MAX_CLOCK_OFFSET_MS = 2_000;

  private final Path directory;
  private final NavigableSet<Long> loadTimesMs = new TreeSet<>();
  private final Map<Long, RuleSet> rulesByLoadTime = new HashMap<>();
  private List<String> types = List.of();
  private final PolicyThread thread;
  private final LongSupplier ledgerTimeMs;

  /** Null while there is one policy. */
  private volatile @Nullable Change lastChange;

  /**
   * The load times of the last two policies.
   *
   * @param elapsedMs the monotonic time of the last load, if its stored time can still be corrected
   */
  private record Change(long previousMs, long storedMs, OptionalLong elapsedMs) {}

  PolicyHistory(Path dataDirectory, PolicyThread thread, LongSupplier ledgerTimeMs)
      throws IOException {
    this.thread = thread;
    this.ledgerTimeMs = ledgerTimeMs;
    directory = dataDirectory.resolve(DIRECTORY_NAME);
    DurableFiles.createDirectories(directory);
    MoreFiles.listFiles(directory).stream()
        .map(file -> Longs.tryParse(file.getFileName().toString()))
        .filter(Objects::nonNull)
        .forEach(loadTimesMs::add);
  }

  private Path getPath(long loadTimeMs) {
    return directory.resolve(Long.toString(loadTimeMs));
  }

  /**
   * Returns when {@code text} is durable as the policy in force. It is empty if that is invalid.
   */
  void addPolicy(byte[] text) {
    long presentMs = getPresentMs();
    try {
      boolean isChanged =
          loadTimesMs.isEmpty()
              || !Arrays.equals(text, Files.readAllBytes(getPath(loadTimesMs.last())));
      if (isChanged) {
        long loadTimeMs =
            loadTimesMs.higher(presentMs) == null ? presentMs : loadTimesMs.last() + 1;
        DurableFiles.replace(getPath(loadTimeMs), text);
        loadTimesMs.add(loadTimeMs);
        rulesByLoadTime.remove(loadTimeMs);
      }
      long oldestOpeningMs =
          Math.min(thread.getWallTimeMs(), ledgerTimeMs.getAsLong()) - RETENTION_MS;
      deletePolicies(loadTimesMs.headSet(findLoadTimeMs(oldestOpeningMs), false));
      // An earlier process's time is uncertain only if it is after the present.
      publishChange(
          isChanged || loadTimesMs.last() > presentMs
              ? OptionalLong.of(thread.getElapsedMs())
              : OptionalLong.empty());
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  /** Stores the time of the last change anew, if the clock has turned out to be wrong at it. */
  void correctLoadTime() {
    Change change = lastChange;
    long loadTimeMs = estimateChangeMs(change);
    if (change != null && loadTimeMs != change.storedMs) {
      try {
        DurableFiles.renameFile(getPath(change.storedMs), getPath(loadTimeMs));
      } catch (IOException e) {
        throw createWriteError(e);
      }
      loadTimesMs.remove(change.storedMs);
      loadTimesMs.add(loadTimeMs);
      publishChange(change.elapsedMs);
    }
  }

  private UncheckedIOException createWriteError(IOException cause) {
    return new UncheckedIOException(
        "cannot store the policy in " + directory + ": " + cause.getMessage(), cause);
  }

  private void publishChange(OptionalLong elapsedMs) {
    Long previousMs = loadTimesMs.lower(loadTimesMs.last());
    lastChange = previousMs == null ? null : new Change(previousMs, loadTimesMs.last(), elapsedMs);
  }

  /** A later block shows that the clock is behind. */
  private long getPresentMs() {
    return Math.max(thread.getWallTimeMs(), ledgerTimeMs.getAsLong());
  }

  private long estimateChangeMs(@Nullable Change change) {
    if (change == null || change.elapsedMs.isEmpty()) {
      return change == null ? Long.MIN_VALUE : change.storedMs;
    }
    long ageMs = thread.getElapsedMs() - change.elapsedMs.getAsLong();
    long earliestMs = ledgerTimeMs.getAsLong() - ageMs;
    if (earliestMs > change.storedMs + MAX_CLOCK_OFFSET_MS) {
      return earliestMs; // A start commits its fence before it judges a page, and so gets here.
    }
    long presentMs = getPresentMs();
    return change.storedMs > presentMs + MAX_CLOCK_OFFSET_MS
        ? Math.max(presentMs - ageMs, change.previousMs + 1)
        : change.storedMs;
  }

  private void deletePolicies(Collection<Long> timesMs) throws IOException {
    for (long timeMs : List.copyOf(timesMs)) {
      Files.deleteIfExists(getPath(timeMs));
      loadTimesMs.remove(timeMs);
    }
  }

  /** The first policy also stands for the time before it, as on a new disk. */
  private long findLoadTimeMs(long timeMs) {
    return requireNonNull(loadTimesMs.floor(Math.max(timeMs, loadTimesMs.first())));
  }

  /** Returns whether the policy in force at {@code openedMs} has been replaced. Thread-safe. */
  boolean isReplacedSince(long openedMs) {
    return openedMs < estimateChangeMs(lastChange);
  }

  /** Returns the policy in force at {@code openedMs}, unless it still is. */
  Optional<RuleSet> findReplacedRules(long openedMs, Supplier<List<String>> listTypes) {
    if (!isReplacedSince(openedMs)) {
      return Optional.empty();
    }
    long loadTimeMs = findLoadTimeMs(Math.min(openedMs, loadTimesMs.last() - 1));
    List<String> ledgerTypes = listTypes.get();
    if (!ledgerTypes.equals(types)
        || (rulesByLoadTime.size() == MAX_COMPILED_COUNT
            && !rulesByLoadTime.containsKey(loadTimeMs))) {
      types = ledgerTypes;
      rulesByLoadTime.clear();
    }
    return Optional.of(rulesByLoadTime.computeIfAbsent(loadTimeMs, this::readRules));
  }

  /** A policy that has become unreadable may have left any proposal to people. */
  private RuleSet readRules(long loadTimeMs) {
    Path path = getPath(loadTimeMs);
    try {
      return Files.size(path) == 0
          ? RuleSet.createManual("the policy was invalid", true)
          : PolicyFile.load(path).bindTypes(types);
    } catch (IOException | IllegalArgumentException e) {
      LOG.error("The ballots that opened under policy {} are held: {}", path, e.toString());
      return RuleSet.createManual("the policy is unreadable", false);
    }
  }
}
