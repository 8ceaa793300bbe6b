package coop.cirrane.node.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The checks of a data directory before a node opens it. */
public final class StartupChecks {
  private StartupChecks() {}

  public static void checkNoFork(DataDirectory directory) {
    checkArgument(
        !Files.exists(directory.getForkFile()),
        "this node saw two conflicting finalizations and must not run; both are in %s",
        directory.getForkFile());
  }

  /**
   * Verifies the keys in {@code genesis} at the first start, which costs one pairing check per
   * node, and binds the directory to that ledger.
   */
  public static void checkGenesis(DataDirectory directory, Genesis genesis, SignatureScheme scheme)
      throws IOException {
    Path file = directory.getLedgerIdFile();
    String ledgerId = genesis.ledgerId().toHex();
    if (!Files.exists(file)) {
      genesis.snapshot().verifyKeys(scheme);
      DurableFiles.replace(file, (ledgerId + "\n").getBytes(StandardCharsets.US_ASCII));
      return;
    }
    String storedId = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    checkArgument(
        storedId.equals(ledgerId),
        "%s names ledger %s, but the genesis file has ledger ID %s; the data directory belongs to another ledger, or that file is corrupt",
        file,
        storedId,
        ledgerId);
  }
}
