package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManualVoteStoreTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"MANIFEST-.*, 1", "CURRENT, 1", ".*[.]sst, 13"})
  void noCorruptedByteLosesAVoteSilently(String namePattern, int stride) throws IOException {
    Path original = directory.resolve("original");
    try (ManualVoteStore store = new ManualVoteStore(original)) {
      store.writeVotes(List.of(new ManualVoteStore.Vote(Digest.ZERO, Choice.NO, 1, false)));
    }
    List<Path> files = MoreFiles.listFiles(original.resolve(ManualVoteStore.DIRECTORY_NAME));
    Path target = Iterables.find(files, file -> file.getFileName().toString().matches(namePattern));
    List<Integer> undetectedIndexes = new ArrayList<>();
    for (int index = 0; index < Files.size(target); index += stride) {
      Path dataDirectory = directory.resolve("copy-" + index);
      Path copy = Files.createDirectories(dataDirectory.resolve(ManualVoteStore.DIRECTORY_NAME));
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        if (file.equals(target)) {
          bytes[index] ^= 3;
        }
        Files.write(copy.resolve(file.getFileName()), bytes);
      }
      try (ManualVoteStore store = new ManualVoteStore(dataDirectory)) {
        if (store.getChoice(Digest.ZERO) != Choice.NO) {
          undetectedIndexes.add(index);
        }
      } catch (IOException | RuntimeException expected) {
        // The corruption was detected, at the start or at the read.
      }
    }
    assertEquals(List.of(), undetectedIndexes, "of " + Files.size(target) + " bytes");
  }

  @Test
  void onlyDamageAdvisesDeletingTheVotes() throws IOException {
    try (ManualVoteStore store = new ManualVoteStore(directory)) {
      store.writeVotes(List.of(new ManualVoteStore.Vote(Digest.ZERO, Choice.NO, 1, false)));
      String message =
          assertThrows(IOException.class, () -> new ManualVoteStore(directory)).getMessage();
      assertFalse(message.contains("delete"), message);
    }
    Files.writeString(
        directory.resolve(ManualVoteStore.DIRECTORY_NAME).resolve("CURRENT"), "MANIFEST-999999\n");
    String message =
        assertThrows(IOException.class, () -> new ManualVoteStore(directory)).getMessage();
    assertTrue(message.contains("delete"), message);
  }
}
