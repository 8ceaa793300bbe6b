package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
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
        if (store.findVote(Digest.ZERO).map(ManualVoteStore.Vote::choice).orElse(Choice.BLANK)
            != Choice.NO) {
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

  /** Hard links keep the files of the acknowledged state, and show the later writes to them. */
  @Test
  void aTornAppendLosesNoAcknowledgedVote() throws IOException {
    Path original = directory.resolve("original");
    List<ManualVoteStore.Vote> votes =
        IntStream.range(
                0, 7) // The eighth flush starts a compaction, which would race with the links.
            .mapToObj(
                index -> new ManualVoteStore.Vote(new Digest(index, 0, 0, 0), Choice.NO, 1, false))
            .toList();
    try (ManualVoteStore store = new ManualVoteStore(original)) {
      store.writeVotes(votes.subList(0, 1));
      for (int count = 1; count < votes.size(); count++) {
        Path dataDirectory = directory.resolve("image-" + count);
        Path image = Files.createDirectories(dataDirectory.resolve(ManualVoteStore.DIRECTORY_NAME));
        Map<Path, Long> oldSizes = new HashMap<>();
        for (Path file : MoreFiles.listFiles(original.resolve(ManualVoteStore.DIRECTORY_NAME))) {
          try {
            Path link = Files.createLink(image.resolve(file.getFileName()), file);
            oldSizes.put(link, Files.size(link));
          } catch (NoSuchFileException expected) {
            // RocksDB deletes obsolete files in the background.
          }
        }
        store.writeVotes(List.of(votes.get(count)));
        for (var entry : oldSizes.entrySet()) {
          if (Files.size(entry.getKey()) > entry.getValue()) {
            TestFiles.scramblePage(entry.getKey(), entry.getValue());
          }
        }
        try (ManualVoteStore restarted = new ManualVoteStore(dataDirectory)) {
          assertEquals(votes.subList(0, count), restarted.listVotes(Optional.empty(), count));
        }
      }
    }
  }
}
