package coop.cirrane.testbed.votes;

import coop.cirrane.node.config.PolicyConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the policy file with which one node casts the ballots of every {@link VotePattern}. */
public final class DevnetPolicy {
  public static final String FILE_NAME = "policy.yaml";

  /** The keys of the proposals that await manual votes during the delayed pattern. */
  public static final String BACKLOG_KEY_PREFIX = VotePattern.DELAYED.getKeyPrefix() + "manual/";

  private static final String TEMPLATE =
      """
      # The vote patterns of a devnet. This file approves proposals without any review.
      version: 2
      rules:
        - {when: 'key.startsWith("%s") && %s', vote: no}
        - {when: 'key.startsWith("%s") && %s', vote: no}
        - {when: 'key.startsWith("%s")', vote: no}
        - {when: 'key.startsWith("%s")', vote: manual}
        - {when: 'key.startsWith("%s")', vote: webhook}
      default: yes
      webhook:
        url: %s
        timeout_ms: 10000
        reads_current_value: false
      """;

  private DevnetPolicy() {}

  /** Writes the file into the node's directory. An https webhook needs {@code certificateFile}. */
  public static PolicyConfig write(
      Path nodeDirectory, VotePattern.Voter voter, URI webhookUrl, Path certificateFile)
      throws IOException {
    String text =
        TEMPLATE.formatted(
            VotePattern.INDEPENDENT.getKeyPrefix(),
            voter.nodeDraw.toCondition(),
            VotePattern.BLOCS.getKeyPrefix(),
            voter.blocDraw.toCondition(),
            VotePattern.REJECT.getKeyPrefix(),
            BACKLOG_KEY_PREFIX,
            VotePattern.DELAYED.getKeyPrefix(),
            webhookUrl);
    if (webhookUrl.getScheme().equals("https")) {
      text += "  ca_file: " + nodeDirectory.relativize(certificateFile) + "\n";
    }
    return new PolicyConfig(Files.writeString(nodeDirectory.resolve(FILE_NAME), text));
  }
}
