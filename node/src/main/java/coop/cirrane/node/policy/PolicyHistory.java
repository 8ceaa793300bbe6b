package coop.cirrane.node.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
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

  /** Stands for the absence of a policy, and for an unknown one. */
  static final String MANUAL_POLICY = "version: 2\ndefault: manual\n";

  private static final Logger LOG = LoggerFactory.getLogger(PolicyHistory.class);

  /** Exceeds the longest lifetime of a proposal. */
  private static final long RETENTION_MS = Duration.ofDays(31).toMillis();

  /** Marks a load time that is too early if the clock was behind, since no new block checked it. */
  private static final String UNCONFIRMED_SUFFIX = ".unconfirmed";

  /** The load time of what stands for the policies of a lost data directory. */
  private static final long UNKNOWN_POLICY_TIME_MS = 0;

  private static final int MAX_COMPILED_COUNT = 8;

  /** By this much, a block's time can be ahead of a correct clock. */
  private static final long MAX_CLOCK_OFFSET_MS = 2_000;

  private final Path directory;
  private final NavigableSet<Long> loadTimesMs = new TreeSet<>();
  private final Set<Long> unconfirmedTimesMs = new HashSet<>();
  private final Map<Long, RuleSet> rulesByLoadTime = new HashMap<>();
  private List<String> types = List.of();
  private final PolicyThread thread;
  private final LongSupplier ledgerTimeMs;

  /** Whether the ledger has reached a block that follows this process's start. */
  private boolean isLedgerTimeCurrent;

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
    for (Path file : MoreFiles.listFiles(directory)) {
      String name = file.getFileName().toString();
      Long loadTimeMs = Longs.tryParse(name.replace(UNCONFIRMED_SUFFIX, ""));
      if (loadTimeMs != null) {
        addLoadTime(loadTimeMs, !name.endsWith(UNCONFIRMED_SUFFIX));
      }
    }
  }

  private Path getPath(long loadTimeMs) {
    return getPath(loadTimeMs, !unconfirmedTimesMs.contains(loadTimeMs));
  }

  private Path getPath(long loadTimeMs, boolean isConfirmed) {
    return directory.resolve(loadTimeMs + (isConfirmed ? "" : UNCONFIRMED_SUFFIX));
  }

  private void addLoadTime(long loadTimeMs, boolean isConfirmed) {
    loadTimesMs.add(loadTimeMs);
    if (!isConfirmed) {
      unconfirmedTimesMs.add(loadTimeMs);
    }
  }

  private void removeLoadTime(long loadTimeMs) {
    loadTimesMs.remove(loadTimeMs);
    unconfirmedTimesMs.remove(loadTimeMs);
    rulesByLoadTime.remove(loadTimeMs);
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
        // A policy that lasted less than 1 ms covers no opening. Equal ledger times show no such
        // thing.
        if (!loadTimesMs.isEmpty()
            && loadTimesMs.last() == presentMs
            && presentMs > ledgerTimeMs.getAsLong()) {
          deletePolicies(List.of(presentMs));
        }
        long loadTimeMs =
            loadTimesMs.ceiling(presentMs) == null ? presentMs : loadTimesMs.last() + 1;
        boolean isConfirmed = isLedgerTimeCurrent || loadTimesMs.isEmpty();
        DurableFiles.replace(getPath(loadTimeMs, isConfirmed), text);
        addLoadTime(loadTimeMs, isConfirmed);
      }
      long oldestOpeningMs =
          Math.min(thread.getWallTimeMs(), ledgerTimeMs.getAsLong()) - RETENTION_MS;
      deletePolicies(loadTimesMs.headSet(findLoadTimeMs(oldestOpeningMs), false));
      // An earlier process's time is uncertain if it is after the present or unconfirmed. It then
      // counts as this process's, so the change can move up to this start.
      publishChange(
          isChanged
                  || loadTimesMs.last() > presentMs
                  || unconfirmedTimesMs.contains(loadTimesMs.last())
              ? OptionalLong.of(thread.getElapsedMs())
              : OptionalLong.empty());
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  boolean isEmpty() {
    return loadTimesMs.isEmpty();
  }

  /**
   * Like {@link #addPolicy}, for a new data directory. It can replace a lost one, and an earlier
   * policy than the file of {@code changeTimeMs} may have left any proposal to people.
   */
  void addFirstPolicy(byte[] text, long changeTimeMs) {
    long wallTimeMs = thread.getWallTimeMs();
    long loadTimeMs = Math.clamp(changeTimeMs, UNKNOWN_POLICY_TIME_MS + 1, wallTimeMs);
    try {
      DurableFiles.replace(getPath(UNKNOWN_POLICY_TIME_MS), MANUAL_POLICY.getBytes(UTF_8));
      DurableFiles.replace(getPath(loadTimeMs), text);
    } catch (IOException e) {
      throw createWriteError(e);
    }
    addLoadTime(UNKNOWN_POLICY_TIME_MS, true);
    addLoadTime(loadTimeMs, true);
    publishChange(OptionalLong.of(thread.getElapsedMs() - (wallTimeMs - loadTimeMs)));
  }

  /** A voter judges nothing before its first fence, so no policy from before that can be lost. */
  void onFirstFence(long blockTimeMs) {
    Change change = lastChange;
    Long firstKnownMs = loadTimesMs.higher(UNKNOWN_POLICY_TIME_MS);
    if (change != null
        && firstKnownMs != null
        && firstKnownMs <= blockTimeMs
        && loadTimesMs.contains(UNKNOWN_POLICY_TIME_MS)) {
      try {
        deletePolicies(List.of(UNKNOWN_POLICY_TIME_MS));
      } catch (IOException e) {
        throw createWriteError(e);
      }
      publishChange(change.elapsedMs);
    }
  }

  /** Requires that the ledger has reached a block that follows this process's start. */
  void confirmLoadTime() {
    isLedgerTimeCurrent = true;
    correctLoadTime();
  }

  /** Stores the time of the last change anew, if it has turned out to be wrong or is confirmed. */
  void correctLoadTime() {
    Change change = lastChange;
    long loadTimeMs = estimateChangeMs(change);
    if (change != null
        && (loadTimeMs != change.storedMs
            || (isLedgerTimeCurrent && unconfirmedTimesMs.contains(loadTimeMs)))) {
      try {
        DurableFiles.renameFile(getPath(change.storedMs), getPath(loadTimeMs, isLedgerTimeCurrent));
      } catch (IOException e) {
        throw createWriteError(e);
      }
      removeLoadTime(change.storedMs);
      addLoadTime(loadTimeMs, isLedgerTimeCurrent);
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
      removeLoadTime(timeMs);
    }
  }

  /** The first policy also stands for the time before it. */
  private long findLoadTimeMs(long timeMs) {
    return requireNonNull(loadTimesMs.floor(Math.max(timeMs, loadTimesMs.first())));
  }

  /** Returns whether the policy in force at {@code openedMs} has been replaced. Thread-safe. */
  boolean isReplacedSince(long openedMs) {
    return openedMs < estimateChangeMs(lastChange);
  }

  /**
   * Returns the replaced policies that can have been in force at {@code openedMs}. A policy with an
   * unconfirmed load time does not exclude its predecessor.
   */
  List<RuleSet> listReplacedRules(long openedMs, Supplier<List<String>> listTypes) {
    if (!isReplacedSince(openedMs)) {
      return List.of();
    }
    long lastLoadTimeMs = findLoadTimeMs(Math.min(openedMs, loadTimesMs.last() - 1));
    List<RuleSet> candidates = new ArrayList<>();
    for (long loadTimeMs : loadTimesMs.headSet(lastLoadTimeMs, true).descendingSet()) {
      candidates.add(getRules(loadTimeMs, listTypes.get()));
      if (!unconfirmedTimesMs.contains(loadTimeMs)) {
        break;
      }
    }
    return candidates;
  }

  private RuleSet getRules(long loadTimeMs, List<String> ledgerTypes) {
    if (!ledgerTypes.equals(types)
        || (rulesByLoadTime.size() == MAX_COMPILED_COUNT
            && !rulesByLoadTime.containsKey(loadTimeMs))) {
      types = ledgerTypes;
      rulesByLoadTime.clear();
    }
    return rulesByLoadTime.computeIfAbsent(loadTimeMs, this::readRules);
  }

  /** A policy that has become unreadable may have left any proposal to people. */
  private RuleSet readRules(long loadTimeMs) {
    Path path = getPath(loadTimeMs);
    if (loadTimeMs == UNKNOWN_POLICY_TIME_MS) {
      LOG.warn(
          "The data directory is new, and the policy file has changed since some proposals opened. Their ballots are held until `ballots release`");
    }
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
