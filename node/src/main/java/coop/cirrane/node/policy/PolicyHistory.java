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
import java.util.TreeSet;
import java.util.function.Supplier;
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

  private final Path directory;
  private final NavigableSet<Long> loadTimesMs = new TreeSet<>();
  private final Map<Long, RuleSet> rulesByLoadTime = new HashMap<>();
  private List<String> types = List.of();
  private volatile long lastChangeMs = Long.MIN_VALUE;

  PolicyHistory(Path dataDirectory) throws IOException {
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
  void addPolicy(byte[] text, long wallTimeMs, long ledgerTimeMs) {
    try {
      // A load time after the present comes from a wrong clock.
      if (loadTimesMs.isEmpty()
          || loadTimesMs.last() > wallTimeMs
          || !Arrays.equals(text, Files.readAllBytes(getPath(loadTimesMs.last())))) {
        DurableFiles.replace(getPath(wallTimeMs), text);
        loadTimesMs.add(wallTimeMs);
        deletePolicies(loadTimesMs.tailSet(wallTimeMs, false));
        rulesByLoadTime.clear();
      }
      long oldestOpeningMs = Math.min(wallTimeMs, ledgerTimeMs) - RETENTION_MS;
      deletePolicies(loadTimesMs.headSet(findLoadTimeMs(oldestOpeningMs), false));
      lastChangeMs = loadTimesMs.size() > 1 ? loadTimesMs.last() : Long.MIN_VALUE;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot store the policy in " + directory + ": " + e.getMessage(), e);
    }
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
    return openedMs < lastChangeMs;
  }

  /** Returns the policy in force at {@code openedMs}, unless it still is. */
  Optional<RuleSet> findReplacedRules(long openedMs, Supplier<List<String>> listTypes) {
    if (!isReplacedSince(openedMs)) {
      return Optional.empty();
    }
    long loadTimeMs = findLoadTimeMs(openedMs);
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
