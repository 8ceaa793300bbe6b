package coop.cirrane.node.signer;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.SharedSigningJournal;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures the wall time of one block's signatures: two votes that share a journal sync. */
class SignerBenchmark {
  private static final EpochId EPOCH_ID =
      new EpochId(new Digest(1, 1, 1, 1), 0, new Digest(2, 2, 2, 2));
  private static final int BATCH_COUNT = 1_000;

  private long view;

  private SigningRequest createRequest() {
    return new SigningRequest.SignVote(
        EPOCH_ID,
        new Statement(VoteKind.NOTARIZE, view++, new Digest(1, 2, 3, 4)),
        Optional.empty());
  }

  private void printLatency(String name, SigningService signer) throws IOException {
    long[] timesNs = new long[BATCH_COUNT];
    for (int index = 0; index < BATCH_COUNT; index++) {
      long startNs = System.nanoTime();
      List<SigningResult> results =
          signer.process(List.of(createRequest(), createRequest()), List.of()).votes();
      timesNs[index] = System.nanoTime() - startNs;
      assertTrue(results.stream().allMatch(result -> result.bls().isPresent()));
    }
    Arrays.sort(timesNs);
    System.out.printf(
        "%-7s p50 %.2f ms, p99 %.2f ms%n",
        name, timesNs[BATCH_COUNT / 2] / 1e6, timesNs[BATCH_COUNT * 99 / 100] / 1e6);
  }

  @Test
  void compareLocalAndRemoteSigner(@TempDir Path directory) throws IOException {
    try (Resources resources = new Resources()) {
      SignerFixture fixture = new SignerFixture(directory, resources, RulesVersion.FOURTH);
      fixture.startServer();
      SigningService remote = fixture.connect();
      DataDirectory data = resources.add(DataDirectory.lock(directory.resolve("local")));
      SharedSigningJournal.create(data.getJournalFile());
      SigningService local =
          resources.add(
              new LocalSigner(
                  fixture.genesis, fixture.network.scheme(), SigningKeys.generate(), data));
      for (int round = 0; round < 4; round++) {
        printLatency("local", local);
        printLatency("remote", remote);
      }
    }
  }
}
