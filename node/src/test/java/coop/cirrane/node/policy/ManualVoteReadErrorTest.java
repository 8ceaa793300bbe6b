package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.disk.ReadErrorInjector;
import coop.cirrane.node.disk.ReadErrorInjector.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class ManualVoteReadErrorTest {
  @TempDir private Path libraryDirectory;
  @TempDir private Path data;

  /** Runs in the second JVM. */
  public static void main(String[] arguments) {
    try {
      new ManualVoteStore(Path.of(arguments[0])).close();
    } catch (IOException e) {
      System.out.println("the start failed: " + e.getMessage());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "MANIFEST-*", "CURRENT", "write-count"})
  void aTransientErrorNeitherLosesAVoteNorAdvisesItsDeletion(String glob) throws Exception {
    try (ManualVoteStore store = new ManualVoteStore(data)) {
      store.writeVotes(List.of(new ManualVoteStore.Vote(Digest.ZERO, Choice.NO, 1, false)));
    }
    ReadErrorInjector injector = new ReadErrorInjector(libraryDirectory);
    for (Fault fault : List.of(Fault.OUTAGE, Fault.FOLIO_ONCE)) {
      Path file;
      try (var files =
          Files.newDirectoryStream(data.resolve(ManualVoteStore.DIRECTORY_NAME), glob)) {
        file = Iterables.getOnlyElement(files);
      }
      String output =
          injector.runMain(file, 0, fault, ManualVoteReadErrorTest.class, data.toString()).output();
      assertTrue(fault.equals(Fault.FOLIO_ONCE) || output.contains("the start failed"), output);
      assertFalse(output.contains("delete"), output);
      try (ManualVoteStore store = new ManualVoteStore(data)) {
        assertEquals(
            Choice.NO,
            store.findVote(Digest.ZERO).map(ManualVoteStore.Vote::choice).orElse(Choice.BLANK));
      }
    }
  }
}
