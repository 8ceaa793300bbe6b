package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.io.MoreFiles;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastPageTest {
  @Test
  void aFailedRepairLeavesNoTemporaryFile(@TempDir Path directory) throws IOException {
    Path logFile = Files.write(directory.resolve("log"), new byte[100]);
    Path copyFile = directory.resolve(LastPage.FILE_NAME);
    LastPage.readPage(logFile, 100).writeCopy(LastPage.FILE_NAME);
    TestFiles.scramblePage(logFile, 0);

    assertThrows(
        IOException.class,
        () ->
            LastPage.restorePage(
                copyFile,
                (_, _) -> {
                  throw new IOException("the scan failed");
                }));
    assertEquals(Set.of(logFile, copyFile), Set.copyOf(MoreFiles.listFiles(directory)));
  }
}
