package coop.cirrane.node.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The checks of a data directory before a node opens it. */
public final class StartupChecks {
  /**
   * Follows the ledger ID in its file. Each release refuses a line that it does not know, so it
   * never opens what a later release has written. The release of rules version 1 wrote the ID
   * alone.
   */
  private static final String FORMAT_LINE = "data format 3, which needs release 0.4.0 or later";

  private static final String PREVIOUS_FORMAT_LINE =
      "data format 2, which needs rules version 2 or later";

  private StartupChecks() {}

  public static void checkNoFork(DataDirectory directory) {
    checkArgument(
        !Files.exists(directory.getForkFile()),
        "this node saw two conflicting finalizations and must not run; both are in %s",
        directory.getForkFile());
  }

  /**
   * Verifies the keys in {@code genesis} at the first start, which costs one pairing check per
   * node, and binds the directory to that ledger and to this data format.
   */
  public static void checkGenesis(DataDirectory directory, Genesis genesis, SignatureScheme scheme)
      throws IOException {
    if (genesis.snapshot().rulesVersion() > RulesVersion.LATEST) {
      throw new UnsupportedRulesException(0, genesis.snapshot().rulesVersion());
    }
    Path file = directory.getLedgerIdFile();
    String ledgerId = genesis.ledgerId().toHex();
    List<String> expectedLines = List.of(ledgerId, FORMAT_LINE);
    if (Files.exists(file)) {
      List<String> lines =
          Files.readString(file, StandardCharsets.ISO_8859_1).strip().lines().toList();
      if (lines.equals(expectedLines)) {
        return;
      }
      String storedId = lines.isEmpty() ? "" : lines.getFirst();
      checkArgument(
          storedId.equals(ledgerId),
          "%s names ledger %s, but the genesis file has ledger ID %s; the data directory belongs to another ledger, or that file is corrupt",
          file,
          storedId,
          ledgerId);
      checkArgument(
          lines.size() == 1 || lines.equals(List.of(ledgerId, PREVIOUS_FORMAT_LINE)),
          "%s names \"%s\", which this release cannot open; install the release that wrote it, unless that file is corrupt",
          file,
          lines.getLast());
    } else {
      genesis.snapshot().verifyKeys(scheme);
    }
    DurableFiles.replace(
        file, (String.join("\n", expectedLines) + "\n").getBytes(StandardCharsets.US_ASCII));
  }
}
