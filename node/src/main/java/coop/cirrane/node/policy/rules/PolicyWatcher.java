package coop.cirrane.node.policy.rules;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects changes of a policy file by its contents. One thread at a time calls it. */
public final class PolicyWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyWatcher.class);

  private final Path path;
  private @Nullable Contents loadedContents;
  private @Nullable Contents previousContents;

  private record Contents(ByteBuffer bytes, Optional<String> readError) {}

  public PolicyWatcher(Path path) {
    this.path = path;
  }

  public RuleSet load() {
    return compile(readContents());
  }

  /**
   * Returns the new rules once two consecutive polls have read the same changed contents. A file
   * that is still being written could be a valid policy with another meaning.
   */
  public Optional<RuleSet> pollChange() {
    Contents contents = readContents();
    boolean isStable = contents.equals(previousContents);
    previousContents = contents;
    return isStable && !contents.equals(loadedContents)
        ? Optional.of(compile(contents))
        : Optional.empty();
  }

  /** Returns the contents that the last rules were compiled from. */
  public byte[] getLoadedBytes() {
    return requireNonNull(loadedContents).bytes().array();
  }

  /**
   * Returns the wall time from which the path has had its present contents at the latest, or {@link
   * Long#MAX_VALUE}. Unlike the modification time, the inode's change time also follows a rename.
   */
  public static long readChangeTimeMs(Path path) {
    try {
      var targetTime = (FileTime) Files.getAttribute(path, "unix:ctime");
      var linkTime = (FileTime) Files.getAttribute(path, "unix:ctime", LinkOption.NOFOLLOW_LINKS);
      return Math.max(targetTime.toMillis(), linkTime.toMillis());
    } catch (IOException _) {
      return Long.MAX_VALUE;
    }
  }

  private Contents readContents() {
    try {
      return new Contents(ByteBuffer.wrap(PolicyFile.readBytes(path)), Optional.empty());
    } catch (IOException e) {
      return new Contents(
          ByteBuffer.allocate(0),
          Optional.of("cannot read policy " + path + ": " + e.getClass().getSimpleName()));
    }
  }

  private RuleSet compile(Contents contents) {
    loadedContents = contents;
    if (contents.readError().isPresent()) {
      return reportError(contents.readError().get());
    }
    try {
      RuleSet rules = PolicyFile.parse(path, contents.bytes().array());
      LOG.info("Loaded policy {} with {} rules", path, rules.countRules());
      return rules;
    } catch (RuntimeException e) {
      return reportError(String.valueOf(e.getMessage()));
    }
  }

  private static RuleSet reportError(String message) {
    LOG.error("Every ballot needs a manual vote until the policy is valid: {}", message);
    return RuleSet.createManual(message, true);
  }
}
