package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that lets verification start at a trusted head instead of the genesis. */
public final class TrustOptions {
  @Option(
      names = "--trusted-head",
      paramLabel = "FILE",
      description =
          "A head that you trust. Proofs start in its epoch. Keys that were retired before are not relied on: what rests on them gets no verdict, and their late ballots are omitted.")
  private @Nullable Path headFile;

  @Option(
      names = "--snapshot",
      paramLabel = "FILE",
      description = "The snapshot of the trusted head. No earlier transition is then needed.")
  private @Nullable Path snapshotFile;

  /** Returns a session whose verifier starts at the trusted head, if there is one. */
  public ClientSession openSession(ConnectionOptions connection) throws IOException {
    try {
      return new ClientSession(
          connection,
          false,
          createVerifier(connection.readGenesis(), new SharedTransitions(), List.of()));
    } catch (VerificationException e) {
      throw new IllegalArgumentException(
          headFile + " is not a head of this ledger: " + e.getMessage(), e);
    }
  }

  void checkArguments() {
    checkArgument(snapshotFile == null || headFile != null, "--snapshot requires --trusted-head");
  }

  /** Without {@code --snapshot}, the given transitions or the head's own must lead to the head. */
  ReceiptVerifier createVerifier(
      Genesis genesis, SharedTransitions shared, List<EpochTransition> transitions)
      throws IOException {
    checkArguments();
    ReceiptVerifier genesisVerifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis);
    if (headFile == null) {
      return genesisVerifier;
    }
    EpochChain trusted = HeadFiles.read(headFile);
    Snapshot snapshot =
        snapshotFile != null
            ? ProofFiles.read(snapshotFile, Snapshot.class)
            : genesisVerifier
                .verifyTransitions(shared.getTransitionsTo(trusted, transitions))
                .snapshot();
    ReceiptVerifier verifier =
        new ReceiptVerifier(NativeSignatureScheme.INSTANCE, new Epoch(genesis, snapshot));
    verifier.verifyHead(trusted.head(), List.of());
    return verifier;
  }
}
