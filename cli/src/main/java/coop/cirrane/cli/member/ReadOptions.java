package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.Provenances;
import coop.cirrane.client.ProvedRead;
import coop.cirrane.client.ValueReads;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin for the commands that prove their answer under one head. */
final class ReadOptions {
  @Option(
      names = "--allow-stale",
      description =
          "Answer from the node's last verified head, without a read barrier, and print its age.")
  private boolean allowsStale;

  @Option(
      names = "--output",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Save the proof, which `verify` checks offline.")
  private @Nullable Path outputFile;

  ClientSession openSession(ConnectionOptions connection) throws IOException {
    return new ClientSession(connection, allowsStale);
  }

  Optional<Path> findOutputFile() {
    return Optional.ofNullable(outputFile);
  }

  <T> ProvedRead<T> read(
      ClientSession session,
      BiFunction<ValueReads, Duration, CompletableFuture<ProvedRead<T>>> startRead) {
    return session.call(
        (client, timeout) ->
            startRead.apply(client.getValueReads().keepProofs(outputFile != null), timeout));
  }

  void saveProof(ProvedRead<?> read) throws IOException {
    if (outputFile != null) {
      Json.writeFile(outputFile, read.saved().orElseThrow().toDocument());
    }
  }

  /** Says that {@code result} is proved, and at which time. */
  ObjectNode addProof(ObjectNode result, Head head) {
    Provenances.addHeadTime(
        result.put("proved", true).put("height", head.header().height()),
        head.header().timestampMs());
    return allowsStale ? result.put("may_be_stale", true) : result;
  }
}
