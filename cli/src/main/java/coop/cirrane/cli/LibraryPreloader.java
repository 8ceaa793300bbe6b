package coop.cirrane.cli;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Initializes Jackson and the native signature libraries while picocli parses the arguments
 * (journal/startup-time.md). A failure recurs, and is reported, when a command uses the library.
 */
final class LibraryPreloader implements AutoCloseable {
  private final ExecutorService threads = Executors.newCachedThreadPool();

  LibraryPreloader(List<String> arguments) {
    // This command rarely verifies a signature, and shares its cores with the nodes that it starts.
    if (arguments.indexOf("devnet") == 0) {
      return;
    }
    var scheme = NativeSignatureScheme.INSTANCE;
    threads.submit(() -> Json.parse("{}", JsonNode.class));
    threads.submit(
        () -> {
          scheme.aggregate(
              List.of(BlsSignature.fromBytes(new byte[BlsSignature.COMPRESSED_LENGTH])));
          scheme.isValidKey(Ed25519PublicKey.fromBytes(new byte[Ed25519PublicKey.LENGTH]));
        });
  }

  /** Waits for the threads, so that the process does not exit while a native library loads. */
  @Override
  public void close() {
    threads.close();
  }
}
