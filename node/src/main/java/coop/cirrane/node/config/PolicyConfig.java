package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The source of a node's ballots. With neither field, the node casts only manual ballots.
 *
 * @param file a rule file
 * @param devnet whether to vote as the load generator asks, and otherwise yes; for test networks
 *     only
 */
public record PolicyConfig(@Nullable Path file, boolean devnet) {
  public static final PolicyConfig NONE = new PolicyConfig(null, false);
  public static final PolicyConfig DEVNET = new PolicyConfig(null, true);

  public PolicyConfig {
    checkArgument(file == null || !devnet, "file and devnet must not be set together");
  }
}
