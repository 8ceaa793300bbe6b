package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The source of a node's ballots. Without a rule file, the node casts only manual ballots. */
public record PolicyConfig(@Nullable Path file) {
  public static final PolicyConfig NONE = new PolicyConfig(null);

  /** Names the remedy for a configuration that asks for approval without review. */
  @JsonCreator
  static PolicyConfig fromJson(
      @JsonProperty("file") @Nullable Path file, @JsonProperty("devnet") boolean isDevnet) {
    checkArgument(
        !isDevnet,
        "devnet is refused, because it approves proposals without any review; set policy.file instead, or start a devnet's nodes with devnet up");
    return new PolicyConfig(file);
  }
}
