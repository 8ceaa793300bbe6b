package coop.cirrane.cli.storage;

import coop.cirrane.node.audit.SegmentSource;
import coop.cirrane.node.objectstore.ArchiveUrl;
import java.io.IOException;
import picocli.CommandLine.Option;

/**
 * A mixin for commands whose directory can come from another party. The URL in it chooses a host,
 * and which of this machine's credentials go there.
 */
final class TierOption {
  @Option(
      names = "--trust-archive-url",
      description =
          "Fetch a data directory's archived segments from the s3:// URL that it records.")
  private boolean isTrusted;

  void checkSource(SegmentSource source) throws IOException {
    if (!isTrusted && source.findTierUrl().orElse(null) instanceof ArchiveUrl.Bucket bucket) {
      throw new IllegalArgumentException(
          "%s records that its old segments are at %s; pass --trust-archive-url to contact that endpoint with those credentials, or with the environment's"
              .formatted(source, bucket));
    }
  }
}
